"""Source-routed multicast: a payload crosses each link of its tree once."""

from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.framing import CONTROL_PRIORITY, PRIORITY_COUNT
from parallax_walk.overlay.paths import Path

TOKEN_PRIORITY = 1
ACCEPTOR_PRIORITY = 3
LEDGER_PRIORITY = 20
PUBLICATION_PRIORITY = 24
LOWEST_PRIORITY = PRIORITY_COUNT - 1


class Branch(msgspec.Struct, array_like=True, gc=False):
    """A link to `site` and everything beyond it. `priority` is that of its most urgent leaf."""

    site: int
    priority: int
    is_destination: bool
    children: list["Branch"]


class Envelope(msgspec.Struct, array_like=True, gc=False):
    origin: int
    is_control: bool
    is_destination: bool
    branches: list[Branch]
    payload: memoryview
    # Whether the recipient may be the next holder.
    is_urgent: bool = False
    # When the last relay queued the frame, on its clock. Only urgent bulk data has it.
    sent_at: float | None = None


_DECODER = msgspec.msgpack.Decoder(Envelope)
_ENCODER = msgspec.msgpack.Encoder()


def create_tree(paths: Iterable[tuple[Path, int]]) -> list[Branch]:
    """Merge the common prefixes of non-empty `(path, priority)` pairs, keeping their order."""
    roots: list[Branch] = []
    for path, priority in paths:
        siblings = roots
        for site in path:
            for branch in siblings:
                if branch.site == site:
                    branch.priority = min(branch.priority, priority)
                    break
            else:
                branch = Branch(site, priority, False, [])
                siblings.append(branch)
            siblings = branch.children
        branch.is_destination = True
    return roots


def list_destinations(tree: list[Branch]) -> list[int]:
    sites = [branch.site for branch in tree if branch.is_destination]
    return sites + [site for branch in tree for site in list_destinations(branch.children)]


def prune_tree(tree: list[Branch], excluded: list[int]) -> list[Branch]:
    """Return the part of `tree` that leads to destinations other than `excluded`."""
    branches = []
    for branch in tree:
        children = prune_tree(branch.children, excluded)
        is_destination = branch.is_destination and branch.site not in excluded
        if is_destination or children:
            branches.append(Branch(branch.site, branch.priority, is_destination, children))
    return branches


class Router:
    def __init__(
        self,
        site: int,
        send_frame: Callable[[int, bytes, int], None],
        defer: Callable[[Callable[[], None]], None],
        get_time: Callable[[], float | None] = lambda: None,
    ) -> None:
        self._site = site
        self._get_time = get_time
        self._send_frame = send_frame
        self._defer = defer
        # The frames that were sent or relayed, by the second byte of the payload: its message tag.
        self.frame_counts: Counter[bytes] = Counter()
        self.byte_counts: Counter[bytes] = Counter()

    def send(self, branch: Branch, payload: bytes, is_control: bool) -> None:
        self._forward(self._site, branch, memoryview(payload), is_control)

    def receive_frame(
        self, frame: bytes, deliver: Callable[[int, memoryview], None]
    ) -> float | None:
        """Relay `frame`, and deliver its origin and payload if this site is a destination.

        At the next holder, less urgent branches wait for what the delivery schedules. The result is
        the frame's `sent_at`.
        """
        try:
            envelope = _DECODER.decode(frame)
        except (msgspec.DecodeError, RecursionError) as error:
            raise InvalidMessageError(f"a frame does not decode: {error}") from error
        origin, payload, deferred = envelope.origin, envelope.payload, []
        for branch in envelope.branches:
            if envelope.is_urgent and branch.priority > TOKEN_PRIORITY:
                deferred.append(branch)
            else:
                self._forward(origin, branch, payload, envelope.is_control)
        if envelope.is_destination:
            deliver(origin, payload)
        for branch in deferred:
            self._defer(partial(self._forward, origin, branch, payload, envelope.is_control))
        return envelope.sent_at

    def _forward(self, origin: int, branch: Branch, payload: memoryview, is_control: bool) -> None:
        is_urgent = branch.is_destination and branch.priority == TOKEN_PRIORITY
        sent_at = None if is_control or branch.priority >= LEDGER_PRIORITY - 1 else self._get_time()
        envelope = Envelope(
            origin, is_control, branch.is_destination, branch.children, payload, is_urgent, sent_at
        )
        priority = max(TOKEN_PRIORITY, min(branch.priority, LOWEST_PRIORITY))
        frame, tag = _ENCODER.encode(envelope), bytes(payload[1:2])
        self.frame_counts[tag] += 1
        self.byte_counts[tag] += len(frame)
        self._send_frame(branch.site, frame, CONTROL_PRIORITY if is_control else priority)
