"""Which quorum the reachable sites lack, as far as their advertisements show."""

from collections.abc import Callable, Collection
from typing import NamedTuple

from parallax_walk.engine.context import Context
from parallax_walk.engine.first_start import MAX_NAMED_SITE_COUNT, find_first_start_objection
from parallax_walk.overlay.topology import decode_extensions
from parallax_walk.protocol import quorums
from parallax_walk.protocol.candidate import get_blocking_count
from parallax_walk.protocol.records import Kind, get_quorum_size
from parallax_walk.protocol.replacement import is_rejoined_quorum, needs_every_member
from parallax_walk.protocol.state import ReplicaState
from parallax_walk.status import PauseCause

REMOVAL_EVENT = "a required site was removed"


class Shortfall(NamedTuple):
    """The walk needs `candidate_count` of `candidates`, and `member_count` more members in all."""

    cause: PauseCause
    reason: str
    candidates: frozenset[int] = frozenset()
    candidate_count: int = 0
    member_count: int = 0


def find_shortfall(context: Context, state: ReplicaState) -> Shortfall | None:
    """Return None if the committee can certify records, and the members can witness them."""
    return _Census(context, state).find_shortfall()


def describe_needed_recovery(context: Context, event: str) -> str:
    view = context.topology.get_view()
    absent_count = len(view.members - view.reachable)
    advice = f"start the {absent_count} absent sites if possible, and " * bool(absent_count)
    return f"{event}, and a lost vote cannot be ruled out; {advice}run `parallax recover`"


def describe_lost_sites(context: Context, sites: Collection[int]) -> str:
    if len(sites) > MAX_NAMED_SITE_COUNT:
        return f"{len(sites)} sites lost state"
    return f"{', '.join(map(context.get_site_id, sorted(sites)))} lost state"


class _Census:
    def __init__(self, context: Context, state: ReplicaState) -> None:
        self._context, self._state = context, state
        topology, view = context.topology, context.topology.get_view()
        known = topology.advertisements
        self._memberships = quorums.list_memberships(state.anchor, context.member_list)
        self._writable = view.durable
        if not view.has_majority:
            # An empty site waits only for the majority.
            self._writable |= {site for site in view.reachable if known[site].is_catching_up}
        self._witnesses = topology.get_witnesses()
        self._lost = self._writable - self._witnesses
        self._restored = {
            site for site in self._lost if decode_extensions(known[site]).may_have_run
        }
        # The members that are not reachable, or cannot write.
        self._absent = view.members - self._writable - self._witnesses

    def find_shortfall(self) -> Shortfall | None:
        topology, committee = self._context.topology, self._state.anchor.child_acceptors
        quorum_size = get_quorum_size(len(committee))
        writable = [voter for voter in committee if voter.site in self._writable]
        continuous_count = sum(map(topology.is_present, writable))
        missing_count = max(
            quorum_size - len(writable), get_blocking_count(committee) - continuous_count
        )
        if self._state.awaits_replacement:
            return self._find_replacement_shortfall()
        witness_shortfall = self._find_witness_shortfall()
        if missing_count <= 0:
            return witness_shortfall
        alternative = self._find_replacement_shortfall()
        absent = topology.get_view().members.intersection(dict(committee)) - self._writable
        if missing_count > len(absent) or (
            witness_shortfall and witness_shortfall.cause is PauseCause.NEEDS_RECOVERY
        ):
            return alternative
        # After a reboot of some acceptors, the absent ones have probably rebooted too.
        has_reboot = continuous_count < len(writable) if writable else self._has_rebooted()
        is_preferred = has_reboot or alternative.candidate_count < missing_count
        if is_preferred and alternative.cause is PauseCause.NO_EVIDENCE:
            return alternative
        reason = (
            f"{continuous_count} of {len(committee)} acceptors are reachable and able to vote, "
            f"and a quorum is {quorum_size}; otherwise {alternative.reason}"
        )
        member_count = witness_shortfall.candidate_count if witness_shortfall else 0
        member_count -= len(self._absent & topology.get_view().reachable)
        return Shortfall(PauseCause.NO_QUORUM, reason, absent, missing_count, max(0, member_count))

    def _has_rebooted(self) -> bool:
        """A process that cannot keep its voter id takes its boot id."""
        state = self._state
        return state.identity.voter_id == state.holder.boot_id and not state.has_rejoined

    def _find_witness_shortfall(self) -> Shortfall | None:
        sites, memberships = self._witnesses, self._memberships
        # These have lost state, and are about to rejoin.
        sites |= {
            site
            for site in self._lost
            if quorums.can_committee_admit(memberships, site in self._restored)
        }
        if self._state.anchor.is_founding or quorums.has_witness_quorum(memberships[:1], sites):
            sites |= self._writable
        if not (count := self._count_missing(quorums.get_witness_quorum_size, sites)):
            return None
        reason = f"a majority of members must store each save; {count} more must have their state"
        return self._create_shortfall(PauseCause.NO_MAJORITY, reason, count)

    def _find_replacement_shortfall(self) -> Shortfall:
        anchor, advice = self._state.anchor, ""
        if needs_every_member(anchor, self._memberships):
            count = self._count_missing(lambda size: size, self._witnesses | self._writable)
            has_removed_acceptor = not self._context.topology.get_view().members.issuperset(
                dict(anchor.child_acceptors)
            )
            possible_sites = self._witnesses | self._absent
            has_quorum = quorums.has_replacement_quorum(self._memberships, possible_sites)
            if has_removed_acceptor and not has_quorum:
                reason = describe_needed_recovery(self._context, REMOVAL_EVENT)
                return Shortfall(PauseCause.NEEDS_RECOVERY, reason)
            reason = "every site must answer to replace the acceptors"
            if self._lost and not anchor.is_founding:
                reason = f"{describe_lost_sites(self._context, self._lost)}, and {reason}"
        else:
            count = self._count_missing(quorums.get_replacement_quorum_size, self._witnesses)
            size = quorums.get_replacement_quorum_size(len(self._memberships[-1]))
            reason = f"{size} sites that have their state must answer to replace the acceptors"
            if count > len(self._absent) and self._can_replace_with_every_member():
                count = len(self._absent)
                reason = "every site must answer to replace the acceptors, as many have not run yet"
            elif count > len(self._absent) and self._may_have_rejoined_quorum():
                count, event = len(self._absent), describe_lost_sites(self._context, self._lost)
                reason = f"{event}, and every site must answer to replace the acceptors"
            if self._restored:
                advice = "; run `parallax recover` only if they are gone for good"
        member_count = len(self._context.topology.get_view().members)
        answer_count = member_count - len(self._absent)
        count = max(count, quorums.get_replacement_quorum_size(member_count) - answer_count)
        reason += f"; {count} more must answer{advice}" if count else ", and are being asked"
        if count and anchor.is_founding:
            reason += self._advise_founding_start()
        if anchor.precedes_witnessing:
            acceptors = frozenset(dict(anchor.child_acceptors))
            missing_count = get_blocking_count(anchor.child_acceptors) - len(
                acceptors & self._witnesses
            )
            if 0 < missing_count <= len(acceptors & self._absent):
                reason = f"the first start after the upgrade needs {missing_count} more acceptors"
                return Shortfall(
                    PauseCause.NO_EVIDENCE, reason, acceptors & self._absent, missing_count, count
                )
        return self._create_shortfall(PauseCause.NO_EVIDENCE, reason, count)

    def _can_replace_with_every_member(self) -> bool:
        """If all members answer, enrolled disks that have never rejoined count like intact ones."""
        restored = self._restored
        possible_sites = self._witnesses | self._absent | self._lost
        return (
            restored.isdisjoint(dict(self._state.anchor.child_acceptors))
            and all(members <= possible_sites for members in self._memberships)
            and quorums.has_replacement_quorum(self._memberships, possible_sites - restored)
        )

    def _may_have_rejoined_quorum(self) -> bool:
        """Only a candidate learns which processes have rejoined, and announces if too few have."""
        members = self._context.topology.get_view().members
        return all(item <= members for item in self._memberships) and is_rejoined_quorum(
            self._state.anchor, self._memberships, self._witnesses | self._absent
        )

    def _advise_founding_start(self) -> str:
        anchor = self._state.anchor
        if (objection := find_first_start_objection(self._context, anchor)) is None:
            return "; to start without them, run `parallax recover --first-start`"
        cause = f"{objection}, so " if anchor.kind is Kind.GENESIS else ""
        return (
            f"; {cause}the absent sites may hold saved updates: start them, and run "
            "`parallax recover` only if they are gone for good"
        )

    def _count_missing(self, get_size: Callable[[int], int], sites: frozenset[int]) -> int:
        return max(0, *(get_size(len(item)) - len(item & sites) for item in self._memberships))

    def _create_shortfall(self, cause: PauseCause, reason: str, count: int) -> Shortfall:
        if count <= len(self._absent):
            return Shortfall(cause, reason, self._absent if count else frozenset(), count)
        event = describe_lost_sites(self._context, self._lost) if self._lost else REMOVAL_EVENT
        return Shortfall(PauseCause.NEEDS_RECOVERY, describe_needed_recovery(self._context, event))
