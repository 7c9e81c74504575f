"""The compression of ledger rows between sites."""

import pytest
import zstandard

from parallax_walk.engine.ledger.replies import decode_reply, encode_reply
from parallax_walk.engine.messages import LedgerRows, decode_message, encode_message
from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.framing import MAX_FRAME_SIZE
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage.encoded_rows import encode_row
from tests.protocol.chains import append_record, create_started_chain


def test_long_reply_takes_less_than_half_of_its_size():
    chain = create_started_chain()
    for _ in range(40):
        chain = append_record(chain)
    rows = [LedgerRow(entry.record, None) for entry in chain.entries]
    payload = encode_message(encode_reply(list(map(encode_row, rows))))
    assert decode_reply(decode_message(payload)) == rows
    assert len(payload) < len(encode_message(LedgerRows(rows))) / 2


@pytest.mark.parametrize(
    "data",
    [b"x", zstandard.compress(b"\x91\x01"), zstandard.compress(bytes(MAX_FRAME_SIZE + 1))],
    ids=["no frame", "no row", "oversized"],
)
def test_damaged_reply_is_refused(data):
    with pytest.raises(InvalidMessageError, match="compressed ledger rows"):
        decode_reply(LedgerRows([], data))
