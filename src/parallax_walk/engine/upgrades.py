"""Moving the walk to the protocol level that the manifest orders, once enough sites support it."""

from collections.abc import Callable
from typing import Any

from parallax_walk.config.manifest import Manifest
from parallax_walk.overlay.topology import Topology
from parallax_walk.protocol import levels, quorums
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Committee, get_quorum_size
from parallax_walk.walk.view import NetworkView

# For the sites of the older release to give up their duties, which takes one advertisement each.
RETIREMENT_TIMEOUT_S = 10.0


class Upgrades:
    def __init__(
        self, topology: Topology, manifest: Manifest, get_time: Callable[[], float]
    ) -> None:
        self.supported_levels = levels.SUPPORTED_LEVELS
        self._topology = topology
        self._get_time = get_time
        self._ordered_level, self._ordered_at = manifest.protocol_level, get_time()
        # The highest level in this site's own records, or that a neighbor has shown to be active.
        self._known_level = 1
        self._capable_view: NetworkView | None = None
        self._capable_sites: frozenset[int] = frozenset()

    @property
    def is_outdated(self) -> bool:
        """Whether this release lacks a level that is ordered or active."""
        return max(self._ordered_level, self._known_level) > self.supported_levels.highest

    @property
    def is_left_behind(self) -> bool:
        """Whether the walk has gone on at a level that this release lacks. The site is inactive."""
        return self._known_level > self.supported_levels.highest

    @property
    def should_retire(self) -> bool:
        """Whether the others can go on without this site, which then gives up its duties."""
        return self.is_left_behind or (self.is_outdated and bool(self._get_capable_sites()))

    def apply_manifest(self, manifest: Manifest) -> None:
        if manifest.protocol_level != self._ordered_level:
            self._ordered_level, self._ordered_at = manifest.protocol_level, self._get_time()
            self._capable_view = None

    def observe_level(self, level: int) -> None:
        self._known_level = max(self._known_level, level)

    def describe_outdated_release(self) -> str | None:
        if not self.is_outdated:
            return None
        level, highest = max(self._ordered_level, self._known_level), self.supported_levels.highest
        return (
            f"the consortium {'runs at' if self.is_left_behind else 'is moving to'} protocol level "
            f"{level}, and this release supports up to {highest}; install a later release and "
            "restart the node, which until then answers reads with min_step from its own versions"
        )

    def is_activation_due(self, chain: Chain, committee: Committee | None = None) -> bool:
        """Return whether a child of `chain.tail` can activate the ordered level.

        `committee` is that of the next term, if it changes.
        """
        parent, level = chain.tail, self._ordered_level
        if level <= parent.protocol_level or not self.supported_levels.has_level(level):
            return False
        if parent.child_term != chain.anchor.child_term or not parent.memberships:
            return False
        topology, capable = self._topology, self._get_capable_sites()
        has_waited = self._get_time() - self._ordered_at > RETIREMENT_TIMEOUT_S
        voting = capable & topology.get_view().durable

        def can_vote(voters: Committee) -> bool:
            present = filter(topology.is_present, voters)
            return sum(voter.site in voting for voter in present) >= get_quorum_size(len(voters))

        return (
            (has_waited or topology.get_view().durable <= capable)
            and can_vote(parent.child_acceptors)
            and (committee is None or can_vote(committee))
            and quorums.has_witness_quorum(
                [*map(quorums.list_members, parent.memberships)], capable & topology.get_witnesses()
            )
        )

    def plan_activation(
        self, chain: Chain, receiver: int, committee: Committee | None
    ) -> dict[str, Any]:
        """Return the fields by which a child of `chain.tail` activates the level, if it is due.

        It closes its term, so each term has one level, and no election can append to it.
        """
        if not self.is_activation_due(chain, committee) or receiver not in self._capable_sites:
            return {}
        committee = committee or chain.tail.child_acceptors
        return {"protocol_level": self._ordered_level, "next_acceptors": committee}

    def _get_capable_sites(self) -> frozenset[int]:
        """Return an activation quorum that supports the ordered level, or else no site.

        Its sites are connected among themselves, because the others will relay nothing.
        """
        view = self._topology.get_view()
        if view is not self._capable_view:
            known, level = self._topology.advertisements, self._ordered_level
            sites = {site for site in view.reachable if known[site].levels.has_level(level)}
            component = levels.find_largest_component(
                {site: [edge.neighbor for edge in view.edges[site]] for site in sites}
            )
            is_quorum = len(component) >= levels.get_activation_quorum_size(len(view.members))
            self._capable_view = view
            self._capable_sites = component if is_quorum else frozenset()
        return self._capable_sites
