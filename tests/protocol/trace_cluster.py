"""The commands of a trace. traces/README.md describes the format."""

from itertools import count

from msgspec.structs import replace

from parallax_walk.protocol import inputs, replacement
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import Chain, create_root_chain
from parallax_walk.protocol.election import select_elected_chain
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.leases import LEASE_DURATION_S, Lease
from parallax_walk.protocol.messages import (
    AncestryReply,
    BackupsRevoked,
    ConfirmationRequest,
    ForkProof,
    MissedToken,
    ReplacementPhase,
)
from parallax_walk.protocol.outputs import SendVotes
from parallax_walk.protocol.quorums import plan_memberships
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Ballot,
    Certificate,
    Entry,
    Holder,
    Kind,
    LedgerRow,
    MemberList,
    Signature,
    Visit,
    Voter,
    create_genesis_record,
    encode_vote,
)
from parallax_walk.protocol.rejoin import Continuity, Identity
from parallax_walk.protocol.state import Backup, WitnessState, create_state
from parallax_walk.protocol.versions import Version
from tests.protocol.trace_site import Site
from tests.protocol.trace_text import Formatter, format_sites, parse_sites


class Cluster:
    """`run_NAME` is the command NAME, and `run_site_NAME` the one that follows a list of sites."""

    def __init__(self):
        self.formatter, self.entries = Formatter(), {}
        self.packets, self.lines = [], {}
        self.shows_heartbeats = self.has_lookahead = False
        self._ids = count(1)

    @property
    def durable(self):
        writable = {site.index for site in self.sites if site.can_write and site.process.voter_id}
        return self.reachable & writable

    @property
    def member_list(self):
        site_count = len(self.site_keys)
        return MemberList(site_count, tuple(sorted(set(range(site_count)) - self.members)))

    def run_command(self, command):
        """Return the lines that `command` gives. Sites with the same lines share them."""
        words = command.removeprefix("quietly ").split()
        arguments = [word for word in words if "=" not in word]
        options = dict(word.split("=") for word in words if "=" in word)
        self.lines = {}
        if arguments[0][1].isdigit():
            run = getattr(self, f"run_site_{arguments[1]}")
            for index in parse_sites(arguments[0]):
                run(self.sites[index], *arguments[2:], **options)
                self.sites[index].poll()
        else:
            getattr(self, f"run_{arguments[0]}")(*arguments[1:], **options)
        groups = {}
        for index, lines in self.lines.items():
            groups.setdefault(tuple(lines), []).append(index)
        result = [
            f"{format_sites(sites)} {line}" for lines, sites in groups.items() for line in lines
        ]
        if command.startswith("quietly "):
            return [line for line in result if " raises " in line]
        return result

    def run_start(self, sites="10", holder="s7", members=None):
        """Up to seven sites are the acceptors. Slot 1, `first`, is witnessed unless holder=none."""
        self.packets = []
        self.members = self.reachable = frozenset(range(int(sites)))
        self.site_keys = [[b"key %d" % site] for site in sorted(self.members)]
        all_sites = sorted(self.members)
        if members:
            self.run_members(members)
        committee = tuple(Voter(site, 1) for site in sorted(self.members)[:7])
        entry = Entry(create_genesis_record(b"", b"genesis", committee), b"")
        chain = create_root_chain(self._name_entry("genesis", entry))
        if holder != "none":
            ballot, next_holder = Ballot(1, 0, 1), Holder(*parse_sites(holder), 1)
            entry = create_child(
                chain.tail,
                Kind.MEMBERSHIP,
                0,
                b"walk",
                ballot=ballot,
                next_holder=next_holder,
                memberships=(self.member_list,),
            )
            data = encode_vote(self._name_entry("first", entry).record.hash, ballot)
            votes = [Signature(site, self.site_keys[site][0] + data) for site, _ in committee]
            chain = Chain(Certificate(ballot, tuple(votes)), (entry,))
        ballot = chain.anchor.child_ballot
        acceptor = AcceptorState(chain, ballot, ballot, chain.anchor.position)
        self.sites, lease = [], Lease(0, INITIAL_BALLOT, LEASE_DURATION_S)
        for site in all_sites:
            state = create_state(Holder(site, 1), acceptor, WitnessState(chain, chain), Identity(1))
            self.sites.append(Site(self, site, replace(state, lease=lease)))
        for site in self.sites:
            site.store_weights([chain.anchor])
            site.apply_input(inputs.CatchUp())
            site.backup = site.disk
            site.poll()

    def run_deliver(self, *kinds, keep=False, order="sent", **filters):
        """Deliver the messages in flight that match. With keep=yes they can be delivered again."""
        packets = self._select_packets(kinds, keep, **filters)
        for packet in packets[::-1] if order == "reversed" else packets:
            site, event = self.sites[packet[0]], packet[1]
            if site.index in self.reachable:
                if isinstance(event, inputs.ReceiveProposal) and site.stores_weights:
                    site.store_weights(entry.record for entry in event.proposal.chain.entries)
                site.apply_input(event)
                site.poll()

    def run_drop(self, *kinds, **filters):
        self._select_packets(kinds, False, **filters)

    def run_settle(self, among=None):
        """Deliver the messages between these sites until none is left."""
        while self._select_packets((), True, to=among, by=among):
            self.run_deliver(to=among, by=among)

    def run_reachable(self, sites):
        self.reachable = frozenset(parse_sites(sites))

    def run_members(self, sites):
        self.members = frozenset(parse_sites(sites))
        self.reachable &= self.members

    def run_show_heartbeats(self):
        self.shows_heartbeats = True

    def run_use_lookahead(self):
        """Stage all diffs, send only two entries in a proposal, and vote in batches of four."""
        self.has_lookahead = True

    def run_create_recovery(self, name, parent, committee="s0-s6"):
        record = self.entries[parent].record
        changes = self._parse_changes(name, record, next="none", committee=committee)
        entry = create_child(
            record, Kind.RECOVER, 0, b"walk", generation=record.generation + 1, **changes
        )
        self._name_entry(name, entry)

    def run_site_show(self, site):
        for line in self.formatter.describe_state(site.state):
            site.log(line)

    def run_site_show_fork(self, site):
        for row in (site.state.fork.own_row, site.state.fork.other_row):
            name = self.formatter.format_records([row.record])
            site.log(f"has {name} {'with' if row.certificate else 'without'} a certificate")

    def run_site_show_ledger(self, site):
        site.log(f"has the rows {self.formatter.format_records(r.record for r in site.disk.rows)}")

    def run_site_show_identity(self, site):
        site.log(
            f"is voter {site.state.identity.voter_id}, formerly {site.state.identity.former_ids}"
        )

    def run_site_show_reports(self, site):
        for index, reply in site.state.surveys[1].replies.items():
            names = " ".join(item.decode() for item in reply.report.weights_hashes)
            site.log(f"has a report of s{index} with the weights of {names}")

    def run_site_show_reads(self, site):
        rounds = {f"s{v.site}": reply.round_id for v, reply in site.state.read_replies.items()}
        site.log(f"is in round {site.state.read_round_id}, and has replies {rounds}")

    def run_site_cache_weights(self, site, *names):
        site.cached_hashes |= {self.entries[name].record.weights_hash for name in names}

    def run_site_vote(self, site, destination, *names, ballot="1"):
        """Send votes that the site's state does not justify."""
        hashes = tuple(self.entries[name].record.hash for name in names)
        site.handle_output(
            SendVotes(*parse_sites(destination), Ballot(int(ballot), 0, 1), hashes, 1), ""
        )

    def run_site_forward(self, site, kind, by):
        """Make this site the origin of the messages that `by` has in flight."""
        for destination, event in self._select_packets([kind], False, by=by):
            self.packets.append((destination, replace(event, origin=site.index)))

    def run_site_report_fork(self, site, *names):
        rows = [LedgerRow(self.entries[name].record, None) for name in names]
        site.apply_input(inputs.ReportFork(Fork(*rows)))

    def run_site_forget_sites(self, site, site_count):
        site.site_keys = self.site_keys[: int(site_count)]

    def run_site_lose_key(self, site):
        site.signing_key = b"another key"

    def run_site_set(self, site, **values):
        for name, value in values.items():
            assert hasattr(site, name), name
            setattr(
                site, name, int(value) if value.isdigit() else {"yes": True, "no": False}[value]
            )

    def run_site_store_weights(self, site, *names):
        site.store_weights(self.entries[name].record for name in names)

    def run_site_delete_weights(self, site, name):
        hashes = site.disk.weights_hashes - {self.entries[name].record.weights_hash}
        site.disk = site.disk._replace(weights_hashes=hashes)

    def run_site_back_up(self, site):
        site.backup = site.disk

    def run_site_restart(self, site, continuity, disk="disk", catch_up="yes", boot_id=None):
        """`continuity` is what the process believes. disk=backup gives it the last backup."""
        site.restart(
            getattr(site, disk), Continuity(continuity), int(boot_id or site.process.boot_id + 1)
        )
        if catch_up == "yes":
            site.apply_input(inputs.CatchUp())

    def run_site_catch_up(self, site):
        site.apply_input(inputs.CatchUp())

    def run_site_propose(self, site, name, kind="update", parent=None, **options):
        record = self.entries[parent].record if parent else site.state.latest.chain.tail
        changes = self._parse_changes(name, record, **options)
        if kind == "update":
            changes["weights_hash"] = name.encode()
        if self.has_lookahead:
            visit = Visit(0, 1, 1, 0.0, None, None, diff_hash=b"diff")
            changes |= {"visit": visit, "typical_interval_ms": 25}
        witnessed = site.state.witnessed
        changes["memberships"] = plan_memberships(
            record, witnessed, self.member_list, self.members, self.members
        )
        entry = create_child(record, Kind(kind), site.index, b"walk", **changes)
        site.store_weights([self._name_entry(name, entry).record])
        site.apply_input(inputs.ProposeChild(entry))

    def run_site_repeat(self, site):
        proposal = site.state.authored
        site.log(f"repeats {self.formatter.format_proposal(proposal)}")
        self.send_proposal(site.index, proposal, is_repeat=True)

    def run_site_take_token(self, site):
        site.apply_input(inputs.TakeToken(expects_save=True))

    def run_site_drop_token(self, site):
        site.apply_input(inputs.DropToken())

    def run_site_stand(self, site, above="0"):
        site.apply_input(inputs.OpenBallot([Ballot(int(above), 0, 1)]))
        site.apply_input(inputs.RequestPromises())

    def run_site_request_promises(self, site):
        site.apply_input(inputs.RequestPromises())

    def run_site_propose_elected(
        self, site, name=None, parent=None, ballot=None, avoid="", hides_ancestry=False, **options
    ):
        """Extend the chain that the promises select. `parent` and `ballot` plant a mistake.

        `hides_ancestry` stands for more elections than a record lists.
        """
        state, entry = site.state, None
        unobtainable = {self.entries[item].record.hash for item in avoid.split(",") if item}
        chain = select_elected_chain(state, site, unobtainable) or state.committed
        if name is not None:
            record = self.entries[parent].record if parent else chain.tail
            changes = self._parse_changes(name, record, **options)
            changes["ballot"] = state.own_ballot._replace(
                number=int(ballot or state.own_ballot.number)
            )
            kind = Kind.REGENERATE if record.next_holder else Kind.MEMBERSHIP
            entry = create_child(record, kind, site.index, b"walk", **changes)
            if hides_ancestry:
                entry = replace(entry, record=entry.record.replace_fields(earlier_elections=()))
            self._name_entry(name, entry)
        site.apply_input(inputs.ProposeElected(entry, unobtainable))

    def run_site_survey(self, site, generation="0", id="1"):
        site.apply_input(inputs.OpenSurvey(int(id), int(generation)))
        self.run_site_request_reports(site, id)

    def run_site_request_reports(self, site, id="1"):
        site.apply_input(inputs.RequestReports(int(id)))

    def run_site_close_survey(self, site, id="1"):
        site.apply_input(inputs.CloseSurvey(int(id)))

    def run_site_repeat_votes(self, site):
        site.apply_input(inputs.RepeatVotes(site.collector))

    def run_site_witness(self, site, keepers="0", renews=False):
        committed = site.state.witness.witnessed if renews else site.state.committed
        rounds = site.state.rounds
        site.apply_input(inputs.StartWitnessRound(next(self._ids), committed, int(keepers)))
        if site.state.rounds is rounds:
            site.log("starts no round")

    def run_site_receive_receipt(self, site, name, by, complete=False, boot_id=None):
        """The running process of `by` reports the diff of a record, or its complete weights."""
        record, (sender,) = self.entries[name].record, parse_sites(by)
        parent = next(
            x.record for x in self.entries.values() if x.record.hash == record.parent_hash
        )
        holder = Holder(sender, int(boot_id or self.sites[sender].process.boot_id))
        backup = Backup(None if complete else parent.weights_hash, frozenset([holder]))
        site.apply_input(inputs.RecordBackup(record.step, record.weights_hash, backup))

    def run_site_use_backup_design(self, site, name):
        site.backup_design = BackupDesign(name)

    def run_site_revoke_backups(self, site, destinations):
        site.send(parse_sites(destinations), BackupsRevoked(site.process.boot_id))

    def run_site_send_missed_token(self, site, name, destination):
        entry = self.entries[name]
        message = MissedToken(site.state.committed, entry, entry.record.hash, None)
        site.send(parse_sites(destination), message)

    def run_site_assume_witnessed(self, site):
        """Stands for a round that a trace about something else leaves out."""
        site.apply_input(inputs.LearnWitnessed(site.state.committed))

    def run_site_request_confirmation(self, site, coordinator):
        request = ConfirmationRequest(site.process.boot_id, site.time, is_urgent=True)
        site.send(parse_sites(coordinator), request)

    def run_site_call(self, site, phase):
        site.apply_input(
            inputs.RequestReplacement(next(self._ids), ReplacementPhase[phase.upper()])
        )

    def run_site_fence(self, site):
        """Run all phases of a replacement among the reachable sites."""
        for phase in ReplacementPhase:
            self.run_site_call(site, phase.name)
            for kind in ("ReplacementRequest", "ReplacementReply"):
                self.run_deliver(kind)

    def run_site_show_parents(self, site):
        tails = [chain.tail for chain in replacement.list_parents(site.state, site)]
        site.log(f"may extend {self.formatter.format_records(tails) or 'nothing'}")

    def run_site_replace(self, site, name, parent, committee):
        entry = self.entries[parent]
        chain = replace(site.state.committed, entries=(entry,))
        voters = self._parse_changes(name, entry.record, committee=committee)["next_acceptors"]
        child = replacement.create_replacement_entry(site.state, site, chain, voters, stall_ms=0)
        record = self._name_entry(name, child).record
        signature = site.signing_key + encode_vote(record.hash, record.configuration)
        site.apply_input(inputs.ProposeReplacement(child, signature))
        if site.state.anchor.leased_step is not None:
            site.log("delays the next publication")

    def run_site_read(self, site, round="yes"):
        site.read_ids.append(next(self._ids))
        site.log(f"opens read {site.read_ids[-1]}")
        if round == "yes":
            self.run_site_start_round(site)

    def run_site_start_round(self, site):
        site.apply_input(inputs.StartReadRound(next(self._ids)))

    def run_site_rejoin(self, site):
        site.apply_input(inputs.FinishRejoin())

    def run_site_install_manifest(self, site, generation="0", recovery=None):
        site.apply_input(inputs.InstallManifest(int(generation), self.entries.get(recovery)))

    def run_site_learn(self, site, source, votes=None):
        """Learn the certificate of `source`, or only its first `votes` votes."""
        chain = self.sites[parse_sites(source)[0]].state.committed
        certificate = replace(
            chain.certificate, votes=chain.certificate.votes[: votes and int(votes)]
        )
        site.apply_input(inputs.LearnChain(replace(chain, certificate=certificate)))

    def run_site_check_ancestry(self, site, neighbors):
        anchors = {index: self.sites[index].state.anchor for index in parse_sites(neighbors)}
        site.apply_input(inputs.CheckAncestry(anchors))

    def run_site_send_ancestry(self, site, destination, slot, rows="2", votes=None):
        """Send up to `rows` rows from `slot` on. `votes` applies to the first."""
        slots = range(int(slot), int(slot) + int(rows))
        found = [row for row in site.disk.rows if row.record.slot in slots]
        found[:1] = [_cut_votes(row, votes) for row in found[:1]]
        site.send(parse_sites(destination), AncestryReply(int(slot), found, site.state.committed))

    def run_site_send_fork_proof(self, site, destinations, votes=None):
        fork = replace(site.state.fork, other_row=_cut_votes(site.state.fork.other_row, votes))
        site.send(parse_sites(destinations), ForkProof(fork))

    def send_proposal(self, origin, proposal, is_repeat):
        holder, slot = proposal.chain.tail.next_holder, proposal.chain.tail.slot
        if self.has_lookahead:
            proposal = replace(proposal, chain=proposal.chain.keep_slots(slot - 1, slot))
        sites = {voter.site for voter in proposal.chain.get_voters()} | {origin}
        for site in sorted(sites | {holder.site} if holder else sites):
            self.packets.append((site, inputs.ReceiveProposal(origin, proposal, is_repeat)))

    def _name_entry(self, name, entry):
        self.entries[name], self.formatter.names[entry.record.hash] = entry, name
        return entry

    def _parse_changes(
        self, name, parent, next="none", committee=None, publish=False, serial=None, learner=None
    ):
        changes = {"next_holder": None, "walk_time_ms": len(self.entries)}
        if learner:
            (changes["learner"],) = parse_sites(learner)
        if next != "none":
            site = self.sites[parse_sites(next)[0]]
            changes["next_holder"] = Holder(site.index, site.process.boot_id)
        if committee:
            sites = [self.sites[index] for index in parse_sites(committee)]
            changes["next_acceptors"] = tuple(Voter(s.index, s.process.voter_id) for s in sites)
        if publish:
            changes["published"] = Version(parent.step + 1, name.encode(), 0)
        if serial:
            changes["manifest_serial"] = int(serial)
        return changes

    def _select_packets(self, kinds, keep, to=None, by=None):
        def is_match(destination, event):
            kind = type(event.message).__name__ if isinstance(event, inputs.Receive) else "Proposal"
            return (
                (not kinds or kind in kinds)
                and (to is None or destination in parse_sites(to))
                and (by is None or event.origin in parse_sites(by))
            )

        selected = [packet for packet in self.packets if is_match(*packet)]
        if not keep:
            self.packets = [packet for packet in self.packets if not is_match(*packet)]
        return selected


def _cut_votes(row, vote_count):
    """Return `row` with its first `vote_count` votes, or without a certificate for `none`."""
    if vote_count is None:
        return row
    if vote_count == "none":
        return replace(row, certificate=None)
    votes = row.certificate.votes[: int(vote_count)]
    return replace(row, certificate=replace(row.certificate, votes=votes))
