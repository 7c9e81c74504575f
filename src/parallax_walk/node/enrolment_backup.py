"""Keeps the guarantee of a site's enrolment at the other sites, so a rebuild waives nothing."""

import logging
from collections.abc import Callable
from functools import partial

from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import ParallaxError
from parallax_walk.node.consent import Consent, Enrolment
from parallax_walk.protocol.spending import Spending
from parallax_walk.walk.state import decode_walk_state, get_data_position

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.2


class EnrolmentBackup:
    """`store_enrolment` blocks on a file."""

    def __init__(
        self, consent: Consent, site: SiteEngine, store_enrolment: Callable[[Enrolment], None]
    ) -> None:
        self._consent = consent
        self._site = site
        self._store_enrolment = store_enrolment

    def start(self) -> None:
        self._site.spendings.own_change_listeners.append(self._merge_guarantees)
        self._poll_until_decided()

    def _poll_until_decided(self) -> None:
        self._merge_guarantees()
        is_decided = self._consent.enrolment.is_confirmed or self._consent.is_enrolment_lost
        if not (is_decided and self._site.replica.is_caught_up):
            self._site.context.host.clock.call_later(POLL_INTERVAL_S, self._poll_until_decided)

    def _merge_guarantees(self) -> None:
        site, enrolment = self._site, self._consent.enrolment
        known = site.spendings.get_own_spending()
        if enrolment.is_confirmed:
            guarantee = enrolment.guarantee.select_stricter(known.guarantee)
        elif known.guarantee is not None:
            guarantee = known.guarantee
        elif not site.replica.is_caught_up:
            return
        elif known.costs or self._has_trained() or self._may_have_lost_stricter_entry():
            self._consent.is_enrolment_lost = True
            return
        elif not site.replica.has_rejoined:
            # The other sites may have been restored, and await a recovery.
            site.spendings.announce_spending(Spending(provisional_guarantee=enrolment.guarantee))
            return
        else:
            guarantee = enrolment.guarantee.select_stricter(known.provisional_guarantee)
        site.spendings.announce_spending(Spending(guarantee=guarantee))
        confirmed = Enrolment(enrolment.genesis_hash, *guarantee)
        if confirmed != enrolment:
            self._consent.enrolment = confirmed
            site.context.host.disk.run_io(partial(self._store_enrolment, confirmed), _log_failure)
            site.context.request_poll()

    def _may_have_lost_stricter_entry(self) -> bool:
        """Return whether the site may have run under a stricter manifest without a record."""
        context = self._site.context
        site, anchor = context.manifest.sites[context.site], self._site.replica.anchor
        # The restore before such a recovery may also have erased manifests at the authority.
        if anchor.lossy_generation > site.joined_generation:
            return True
        if context.manifest.is_privacy_unweakened(site.site_id):
            return False
        return site.move_count > 0 or not self._consent.enrolment.precedes_weakening

    def _has_trained(self) -> bool:
        walk = decode_walk_state(self._site.replica.committed.entries[0].walk_state)
        return get_data_position(walk, self._site.context.site) > 0


def _log_failure(error: ParallaxError | None) -> None:
    """The next process gets the guarantee from the spending table again."""
    if error is not None:
        logger.warning("enrolment_not_stored", extra={"fields": {"error": str(error)}})
