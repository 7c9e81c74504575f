import msgspec
import pytest

from parallax_walk.overlay.link_messages import (
    Hello,
    LinkRefusedError,
    create_hello,
    negotiate_wire_version,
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


def test_links_use_the_highest_common_wire_version():
    hello = create_hello(b"")
    later = msgspec.structs.replace(hello, wire_versions=(*hello.wire_versions, 99))
    assert negotiate_wire_version(later) == max(hello.wire_versions)
    with pytest.raises(LinkRefusedError, match=r"0\.2\.0 or earlier.*upgrade"):
        negotiate_wire_version(Hello(1, b"", 0.0))
