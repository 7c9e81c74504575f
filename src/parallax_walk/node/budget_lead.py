"""When a site reserves for its next visit: late, because a power loss forfeits the unused part."""

from parallax_walk.protocol.records import Entry
from parallax_walk.protocol.reservations import Reservation
from parallax_walk.training.privacy.forecast import Forecast
from parallax_walk.walk.state import decode_walk_state, get_data_position

# A site on the route reserves this long before its turn, and at least this many turns before it.
LEAD_TIME_S, MIN_LEAD_TURN_COUNT = 15.0, 3
# A route that lasts less than this gives too little notice, so all sites hold a reservation.
MIN_ROUTE_DURATION_S = 6.0


def select_reservation(
    forecast: Forecast, entry: Entry, site: int, charged_position: int
) -> tuple[Reservation, Reservation]:
    """Return what must be reserved after `entry`, and what to request if it is not.

    `charged_position` is the data position after the last step that `site` has charged.
    """
    if not forecast.required.unused_share:
        return forecast.spent, forecast.spent
    walk, record = decode_walk_state(entry.walk_state), entry.record
    interval_s = record.typical_interval_ms / 1000
    if 0 < interval_s * len(walk.route) < MIN_ROUTE_DURATION_S:
        return forecast.required, forecast.several_visits
    distances = [index for index, other in enumerate(walk.route) if other == site]
    if charged_position > get_data_position(walk, site):
        del distances[:1]
    if any(item <= MIN_LEAD_TURN_COUNT or item * interval_s <= LEAD_TIME_S for item in distances):
        return forecast.required, forecast.one_visit
    return forecast.spent, forecast.spent
