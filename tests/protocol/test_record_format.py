import msgspec
import pytest

from parallax_walk.overlay.link_messages import (
    Hello,
    LinkRefusedError,
    create_hello,
    verify_hello,
)
from parallax_walk.protocol.records import Record, Visit, compute_hash
from tests.protocol.chains import create_started_chain

RECORD = create_started_chain(2).tail.replace_fields(visit=Visit(1, 2, 3, 0.5, None, 1.5))


def test_record_without_trailing_fields_gets_defaults_and_keeps_its_hash():
    version, header, payload = msgspec.msgpack.decode(RECORD.replace_fields(hop_count=3).data)
    data = msgspec.msgpack.encode((version, header, payload[:5]))
    record = msgspec.json.decode(msgspec.json.encode(Record(data)), type=Record)
    assert (record.hash, record.hop_count, record.visit) == (compute_hash(data), 0, RECORD.visit)


def test_record_with_unknown_trailing_fields_keeps_its_bytes():
    version, header, payload = msgspec.msgpack.decode(RECORD.data)
    data = msgspec.msgpack.encode((version, header, [*payload, "later field"]))
    record = msgspec.msgpack.decode(msgspec.msgpack.encode(Record(data)), type=Record)
    assert (record.data, record.slot) == (data, RECORD.slot)


def test_record_of_a_later_format_is_refused():
    _, header, payload = msgspec.msgpack.decode(RECORD.data)
    with pytest.raises(msgspec.ValidationError, match="upgrade"):
        Record(msgspec.msgpack.encode((99, header, payload)))


@pytest.mark.parametrize(("wire_version", "release"), [(1, "0.2.0"), (2, "0.3.0")])
def test_hello_of_an_earlier_wire_version_is_refused(wire_version, release):
    with pytest.raises(LinkRefusedError, match=f"{release} or earlier.*upgrade"):
        verify_hello(Hello(1, b"", 0.0, wire_versions=(wire_version,)), b"")


def test_hello_of_a_later_release_that_also_offers_this_wire_version_is_accepted():
    hello = create_hello(b"")
    later = msgspec.structs.replace(hello, wire_versions=(*hello.wire_versions, 99))
    assert verify_hello(later, b"") is None
