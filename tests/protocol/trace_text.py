"""The text of a trace: how sites, ballots, records, messages and state changes are written."""

from itertools import groupby

from parallax_walk.protocol import messages
from parallax_walk.protocol.chain import get_term_id


def parse_sites(text):
    """Return the indexes of a list such as `s0-s3,s7`."""
    ranges = ([int(end[1:]) for end in part.split("-")] for part in text.split(","))
    return [site for ends in ranges for site in range(ends[0], ends[-1] + 1)]


def format_sites(sites):
    runs = groupby(enumerate(sorted(sites)), key=lambda item: item[1] - item[0])
    ranges = ([site for _, site in run] for _, run in runs)
    parts = [f"s{run[0]}" if len(run) == 1 else f"s{run[0]}-s{run[-1]}" for run in ranges]
    return ",".join(parts) or "nobody"


def format_ballot(ballot):
    """Ballot 2 of site 1 is `b2.s1`, and `b2.s1#3` if its third process created it."""
    if ballot.number == 0:
        return "b0"
    return f"b{ballot.number}.s{ballot.site}" + (f"#{ballot.boot_id}" if ballot.boot_id > 1 else "")


class Formatter:
    def __init__(self):
        self.names = {}

    def format_records(self, records):
        return " ".join(self.names[record.hash] for record in records)

    def format_chain(self, chain):
        """The committed record stands in brackets."""
        anchor, *others = (self.names[entry.record.hash] for entry in chain.entries)
        return " ".join([f"[{anchor}]", *others])

    def format_proposal(self, proposal):
        return f"{self.format_chain(proposal.chain)} in {format_ballot(proposal.ballot)}"

    def format_message(self, message):
        match message:
            case messages.Votes(ballot, signatures):
                names = " ".join(self.names[record_hash] for record_hash, _ in signatures)
                details = f"{names} in {format_ballot(ballot)}"
            case messages.Commit(committed):
                details = self.format_chain(committed)
            case messages.Reject((generation, _, term), ballot):
                details = f"{format_ballot(ballot)} of term {generation}/{term}"
            case messages.PromiseRequest(committed, ballot, participants):
                details = f"{format_ballot(ballot)} after {self.format_chain(committed)}"
                if participants:
                    details += f" with participants {format_sites(dict(participants))}"
            case messages.Promise(voter_id, acceptor):
                accepted = self.format_proposal(acceptor.accepted)
                details = f"{format_ballot(acceptor.promised_ballot)} as voter {voter_id}"
                details += f", accepted {accepted}"
            case messages.ReadIndexRequest(round_id):
                details = f"round {round_id}"
            case messages.ReadIndexReply(round_id, voter_id, accepted, has_lease):
                details = f"round {round_id} as voter {voter_id}, {self.format_chain(accepted)}"
                details += "" if has_lease else ", without a lease"
            case messages.SurveyReply(_, _, generation, report):
                details = f"generation {generation}, voter {report.identity.voter_id}, "
                details += f"latest {self.format_proposal(report.latest)}"
            case messages.AncestryReply(_, rows):
                details = self.format_records(row.record for row in rows) or "without rows"
            case messages.WitnessRequest(call_id, committed):
                details = f"call {call_id} for {self.format_chain(committed)}"
            case messages.WitnessReply(call_id, sites):
                details = f"call {call_id}, {'counted' if sites else 'not counted'}"
            case messages.Witnessed(_, (_, _, slot)):
                details = f"up to slot {slot}"
            case messages.BackupSummary(step, _, holders):
                details = f"step {step} on {format_sites(holder.site for holder in holders)}"
            case messages.ReplacementRequest(_, phase, ballot):
                details = f"{phase.name.lower()} {format_ballot(ballot)}"
            case messages.ReplacementReply(promised=ballot, committed=None):
                details = f"refused, promised {format_ballot(ballot)}"
            case messages.ReplacementReply(committed=committed, acknowledged=acknowledged):
                details = f"{self.format_chain(committed)}, acknowledged "
                details += self.format_chain(acknowledged) + ", lost state" * len(
                    message.lost_sites
                )
            case _:
                details = ""
        return f"{type(message).__name__} {details}".strip()

    def describe_changes(self, old, ready):
        """Yield a line for each change of the state that a reader of the trace must see."""
        new = ready.state
        if ready.committed_records:
            yield f"commits {self.format_records(ready.committed_records)}"
            if omitted := set(ready.committed_records) - {row.record for row in ready.rows}:
                yield f"stores no row for {self.format_records(omitted)}"
        if new.witnessed != old.witnessed:
            yield f"knows {self.format_records([new.witnessed])} as witnessed"
        if new.lease != old.lease:
            yield f"has a lease until {new.lease.expires_at:.0f} s"
        if new.identity != old.identity:
            flag = ", and has lost state" * new.identity.has_lost_state
            yield f"is voter {new.identity.voter_id}{flag}"
        if new.fork != old.fork:
            rows = (new.fork.own_row, new.fork.other_row) if new.fork else ()
            names = self.format_records(row.record for row in rows)
            yield f"stops at the fork {names}" if new.fork else "leaves the fork"
        if get_term_id(new.anchor) != get_term_id(old.anchor):
            yield f"enters term {new.anchor.generation}/{new.anchor.child_term}"
        if (
            new.acceptor.chain.uncommitted_count
            and new.acceptor.chain.tail != old.acceptor.chain.tail
        ):
            yield f"accepts {self.format_proposal(new.acceptor.accepted)}"
        if new.held_token not in (None, old.held_token):
            yield f"takes the token of {self.names[new.held_token]}"
        if new.unconfirmed_hash != old.unconfirmed_hash:
            yield "cannot confirm its anchor"
        if new.has_rejoined and not old.has_rejoined:
            yield "has rejoined"
        if new.own_ballot != old.own_ballot:
            yield f"opens {format_ballot(new.own_ballot)}"
        elif old.candidacy and not new.candidacy and not ready.proposal:
            yield f"gives up {format_ballot(old.own_ballot)}"

    def describe_state(self, state):
        acceptor = state.acceptor
        yield f"promised {format_ballot(acceptor.promised_ballot)}"
        yield f"accepted {self.format_proposal(acceptor.accepted)}"
        yield f"latest {self.format_proposal(state.latest)}"
        if state.candidacy:
            yield f"has promises of {format_sites(dict(state.candidacy.promises.keys()))}"
        for survey in state.surveys.values():
            yield f"has reports of {format_sites(survey.replies)}"
        for (record_hash, ballot), votes in state.tallies.items():
            voters = format_sites(vote.site for vote in votes)
            yield f"has votes of {voters} for {self.names[record_hash]} in {format_ballot(ballot)}"
        for record_hash in state.pending_saves:
            yield f"has not acknowledged {self.names[record_hash]}"
