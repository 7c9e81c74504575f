"""The messages that tell the token which visits have ended. Both are hints, and need no answer."""

from parallax_walk.protocol.messages import Message


class ReadyNotice(Message, frozen=True, tag=130):
    """From a site to an acceptor: the sender has the result for its turn in `walk_round`."""

    walk_round: int


class ReadySites(Message, frozen=True, tag=131):
    """To a current or upcoming holder: the `walk_round` of each site's notice."""

    walk_rounds: dict[int, int]


VisitMessage = ReadyNotice | ReadySites
