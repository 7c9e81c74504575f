"""Everything that can happen to a site: a message arrives, or the engine decides to act.

The engine's timers choose when. No choice of theirs can break a promise.
"""

from collections.abc import Mapping, Sequence, Set

import msgspec

from parallax_walk.protocol.chain import Chain, Proposal
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.messages import (
    MemberReply,
    MemberRequest,
    ProtocolMessage,
    ReplacementPhase,
)
from parallax_walk.protocol.records import Ballot, Entry, LedgerRow, Record
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import Backup


class _Input(msgspec.Struct, frozen=True):
    pass


class Receive(_Input, frozen=True):
    origin: int
    message: ProtocolMessage | MemberRequest | MemberReply


class ReceiveProposal(_Input, frozen=True):
    """A repeat asks for the votes again, and is a sign of life."""

    origin: int
    proposal: Proposal
    is_repeat: bool


class LearnChain(_Input, frozen=True):
    """A message outside consensus carried a certificate."""

    chain: Chain


class LearnWitnessed(_Input, frozen=True):
    """A neighbor knows that the anchor of `chain` is witnessed."""

    chain: Chain


class Start(_Input, frozen=True):
    """The first input of a process. `stored_identity` is the one that it found on its disk."""

    stored_identity: Identity


class InstallManifest(_Input, frozen=True):
    generation: int
    recovery: Entry | None


class ReportFork(_Input, frozen=True):
    """The copying of the ledger found two committed rows that do not link."""

    fork: Fork


class CheckAncestry(_Input, frozen=True):
    """`anchors` has the anchor of each live neighbor."""

    anchors: Mapping[int, Record]


class CatchUp(_Input, frozen=True):
    """This site's anchor is as new as that of a caught-up neighbor, or of a majority."""


class AcceptLatest(_Input, frozen=True):
    """More weights may be on disk. Votes go to `collector`, or else to each record's receiver.

    With `is_batching`, the accepted chain ends in a record that every acceptor signs.
    """

    collector: int | None = None
    is_batching: bool = False


class RepeatVotes(_Input, frozen=True):
    collector: int


class TakeToken(_Input, frozen=True):
    expects_save: bool


class DropToken(_Input, frozen=True):
    pass


class ProposeChild(_Input, frozen=True):
    child: Entry


class AcknowledgeSaves(_Input, frozen=True):
    """More weights may be on disk, or more records committed.

    `fetched` is an earlier witnessed record whose weights the site has stored for its saves.
    """

    fetched: Record | None = None


class OpenBallot(_Input, frozen=True):
    """Stand for election, in a ballot above `seen_ballots`."""

    seen_ballots: Sequence[Ballot]


class RequestPromises(_Input, frozen=True):
    pass


class ProposeElected(_Input, frozen=True):
    """Propose the chain of `election.select_elected_chain`, extended by `child`.

    `child` is None exactly if that chain closes the term.
    """

    child: Entry | None
    unobtainable_hashes: Set[bytes]


class RecordBackup(_Input, frozen=True):
    """A site has reported a file that leads to the weights of `step`."""

    step: int
    weights_hash: bytes
    backup: Backup


class StartWitnessRound(_Input, frozen=True):
    """`call_id` exceeds that of every earlier round, and no earlier process used it.

    It does nothing unless `backups.may_witness` allows the round.
    """

    call_id: int
    committed: Chain
    keeper_count: int = 0
    rows: Sequence[LedgerRow] = ()
    kept_step: int = 0


class RequestReplacement(_Input, frozen=True):
    """Call the members in `phase`. Each phase after the pre-vote needs a quorum in the last."""

    call_id: int
    phase: ReplacementPhase


class ProposeReplacement(_Input, frozen=True):
    """`child` extends one of `replacement.list_parents`. `signature` is its author's vote."""

    child: Entry
    signature: bytes


class OpenSurvey(_Input, frozen=True):
    """Start, or start again, to collect reports from the sites that stored `min_generation`."""

    survey_id: int
    min_generation: int


class RequestReports(_Input, frozen=True):
    survey_id: int


class CloseSurvey(_Input, frozen=True):
    survey_id: int


class StartReadRound(_Input, frozen=True):
    """`round_id` exceeds the arrival id of every open read, and no earlier process used it."""

    round_id: int


class FinishReads(_Input, frozen=True):
    pass


class FinishRejoin(_Input, frozen=True):
    """More may be witnessed, or more acceptors may have replied."""


Input = (
    Receive
    | ReceiveProposal
    | LearnChain
    | Start
    | InstallManifest
    | ReportFork
    | CheckAncestry
    | CatchUp
    | AcceptLatest
    | RepeatVotes
    | TakeToken
    | DropToken
    | ProposeChild
    | AcknowledgeSaves
    | OpenBallot
    | LearnWitnessed
    | RecordBackup
    | StartWitnessRound
    | RequestReplacement
    | ProposeReplacement
    | RequestPromises
    | ProposeElected
    | OpenSurvey
    | RequestReports
    | CloseSurvey
    | StartReadRound
    | FinishReads
    | FinishRejoin
)
