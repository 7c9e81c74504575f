"""The bound of promise P5 under the `sweep` policy, and those on an age. See docs/walk.md."""

from parallax_walk.walk.state import ROUTE_LENGTH

MAX_START_AGE_RATIO = 32
# However fast the walk is, a site is off the route for at most this many turns, or rounds if more.
MAX_EXCLUDED_TURN_COUNT, MAX_EXCLUDED_ROUND_COUNT = 1024, 8


def get_max_gap_updates(member_count: int) -> int:
    """Return the most updates that a trainable site waits for, its own next update included.

    The count starts after the site's previous update, or when every holder's view has it as
    trainable again. `member_count` counts all sites that were members during the wait.
    """
    return max(2 * member_count - 1, member_count + ROUTE_LENGTH)


def get_max_excluded_turns(member_count: int) -> int:
    """Return the most turns by which a time off the route adds to `get_max_gap_updates`."""
    return max(MAX_EXCLUDED_TURN_COUNT, MAX_EXCLUDED_ROUND_COUNT * member_count)


def get_max_gap_hops(member_count: int, max_path_hops: int, pass_count: int = 0) -> int:
    """Return the same bound in links crossed, if no handoff crosses more than `max_path_hops`.

    `pass_count` counts the passes during the wait. Each takes a turn, as an update does.
    """
    turn_count = get_max_gap_updates(member_count)
    return (turn_count + min(pass_count, turn_count)) * max(1, max_path_hops)


def get_max_start_age(depth: int) -> int:
    """Return the greatest age for which a visit starts, at the slowest site on the slowest link."""
    return MAX_START_AGE_RATIO * (depth + 1) if depth else 0


def get_max_delay_updates(member_count: int) -> int:
    """Return the most updates that an early visit waits for its turn, or for the next one."""
    return 2 * get_max_gap_updates(member_count)
