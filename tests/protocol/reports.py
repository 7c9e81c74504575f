"""Survey reports of 16 members, of which sites 0 to 6 are the acceptors."""

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.records import Holder, MemberList
from parallax_walk.protocol.rejoin import Continuity, Identity, renew_identity
from parallax_walk.protocol.reports import SiteReport
from tests.protocol.chains import FIRST_BALLOT, append_record, commit_entry, create_started_chain

MEMBERS = frozenset(range(16))
COMMITTED = commit_entry(
    append_record(create_started_chain(), next_holder=Holder(9, 1), memberships=(MemberList(16),))
)
ACCEPTOR = AcceptorState(COMMITTED, FIRST_BALLOT, FIRST_BALLOT, COMMITTED.anchor.position)


def create_reports(absent=(), restored=(), continuous=()):
    continuities = dict.fromkeys(restored, Continuity.RESTORED)
    continuities |= dict.fromkeys(continuous, Continuity.CONTINUOUS)
    return {
        site: SiteReport(
            renew_identity(
                Identity(100 + site), continuities.get(site, Continuity.REBOOTED), 200 + site
            ),
            ACCEPTOR,
            ACCEPTOR.accepted,
            [],
        )
        for site in MEMBERS.difference(absent)
    }
