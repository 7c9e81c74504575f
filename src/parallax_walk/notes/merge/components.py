"""Connected components of a graph. networkx would add 0.2 s to the start of every command."""

from collections import defaultdict
from collections.abc import Iterable


class Components:
    def __init__(self, edges: Iterable[tuple[bytes, bytes]] = ()) -> None:
        self._parents: dict[bytes, bytes] = {}
        for edge in edges:
            self.add_edge(*edge)

    def add_edge(self, node: bytes, other: bytes) -> None:
        root, other_root = sorted((self.find_root(node), self.find_root(other)))
        self._parents[root] = self._parents[other_root] = root

    def find_root(self, node: bytes) -> bytes:
        """Return the least node of the component."""
        parents = self._parents
        while (parent := parents.get(node, node)) != node:
            parents[node] = parents[parent]
            node = parent
        return node

    def list_members(self) -> dict[bytes, list[bytes]]:
        """Return the nodes that have an edge, by their root."""
        members = defaultdict(list)
        for node in self._parents:
            members[self.find_root(node)].append(node)
        return dict(members)
