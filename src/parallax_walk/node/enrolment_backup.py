"""Keeps the guarantee of a site's enrolment at the other sites, so a rebuild waives nothing."""

import logging
from collections.abc import Callable
from functools import partial

from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import ParallaxError
from parallax_walk.node.consent import Consent, Enrolment, get_manifest_guarantee
from parallax_walk.protocol.reservations import Reading
from parallax_walk.walk.state import decode_walk_state, get_data_position

logger = logging.getLogger(__name__)


class EnrolmentBackup:
    """`store_enrolment` blocks on a file."""

    def __init__(
        self, consent: Consent, site: SiteEngine, store_enrolment: Callable[[Enrolment], None]
    ) -> None:
        self._consent = consent
        self._site = site
        self._store_enrolment = store_enrolment

    def start(self) -> None:
        self._site.reservations.poll_listeners.append(self._merge_guarantees)
        self._merge_guarantees()

    def _merge_guarantees(self) -> None:
        site, enrolment = self._site, self._consent.enrolment
        known, manifest = site.reservations.own_entry, site.context.manifest
        if enrolment.is_confirmed and known.guarantee == enrolment.guarantee:
            return
        if enrolment.is_confirmed or (known.guarantee and enrolment.includes_first_manifest):
            guarantee = enrolment.guarantee.select_stricter(known.guarantee)
        elif known.guarantee is not None:
            guarantee = known.guarantee
        elif not site.replica.is_caught_up or manifest.serial < site.replica.anchor.manifest_serial:
            return
        elif (reading := site.reservations.read_reservation()) is None:
            # The other sites may have been restored, and await a recovery.
            site.provisional_guarantees.announce_guarantee(enrolment.guarantee)
            return
        elif self._may_have_lost_stricter_entry(reading):
            self._consent.is_enrolment_lost = True
            return
        else:
            # No earlier manifest was stricter than `manifest`, under which the site may have run.
            guarantee = enrolment.guarantee.select_stricter(get_manifest_guarantee(manifest))
            guarantee = guarantee.select_stricter(known.provisional_guarantee)
        site.reservations.announce_guarantee(guarantee)
        confirmed = Enrolment(enrolment.genesis_hash, *guarantee)
        if confirmed != enrolment:
            self._consent.enrolment = confirmed
            site.context.host.disk.run_io(partial(self._store_enrolment, confirmed), _log_failure)
            site.context.request_poll()

    def _may_have_lost_stricter_entry(self, reading: Reading) -> bool:
        """Return whether the site may have run under a stricter manifest without a record."""
        context = self._site.context
        site, anchor = context.manifest.sites[context.site], self._site.replica.anchor
        if not context.manifest.is_privacy_unweakened(site.site_id):
            return True
        if self._consent.enrolment.includes_first_manifest:
            return False
        # The restore before such a recovery may also have erased manifests at the authority.
        return anchor.lossy_generation > site.joined_generation or self._has_released(reading)

    def _has_released(self, reading: Reading) -> bool:
        if reading.reservation is not None and reading.reservation.is_lower_bound:
            return True
        walk = decode_walk_state(self._site.replica.committed.entries[0].walk_state)
        return get_data_position(walk, self._site.context.site) > 0


def _log_failure(error: ParallaxError | None) -> None:
    """The next process gets the guarantee from the reservation table again."""
    if error is not None:
        logger.warning("enrolment_not_stored", extra={"fields": {"error": str(error)}})
