import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.overlay.link_messages import (
    LinkHello,
    LinkRefusedError,
    create_hello,
    verify_hello,
)
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.records import Ancestor, Kind, Payload, Record, Visit, compute_hash
from parallax_walk.protocol.versions import HeldVersion, Review, Version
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


def create_record_of_later_release():
    """Return a record in which every extensible value has one more field, which names it."""
    record = RECORD.replace_fields(
        staged=Version(2, b"staged", 0),
        visit=replace(RECORD.visit, ancestor=Ancestor(1, b"", 1)),
        review=Review(held=(HeldVersion(1, "later cause", 0.5, 0),)),
    )
    parts = msgspec.msgpack.decode(record.data)
    _, header, payload = parts
    values = get_extensible_values(header, payload)
    for name, value in values.items():
        value.append(name)
    return record, Record(msgspec.msgpack.encode(parts))


def get_extensible_values(header, payload):
    fields = dict(zip(Payload.__struct_fields__, payload, strict=False))
    values = {name: fields[name] for name in ("staged", "published", "review", "visit")}
    held = fields["review"][Review.__struct_fields__.index("held")][0]
    ancestor = fields["visit"][Visit.__struct_fields__.index("ancestor")]
    return values | {"header": header, "payload": payload, "held": held, "ancestor": ancestor}


def test_every_extensible_value_decodes_with_unknown_fields_and_keeps_them():
    known, later = create_record_of_later_release()
    assert later.get_fields() == known.get_fields()
    assert later.replace_fields().data == later.data


def test_older_holder_passes_unknown_fields_on_with_the_values_that_they_describe():
    _, parent = create_record_of_later_release()
    child = create_child(
        parent,
        Kind.UPDATE,
        1,
        b"",
        visit=Visit(9, 2, 2, 0.5, None, None, Ancestor(2, b"", 1)),
        staged=Version(3, b"new", 0),
        published=replace(parent.staged, held_out_loss=1.5),
        review=replace(parent.review, consecutive_held_count=1),
    )
    values = get_extensible_values(*msgspec.msgpack.decode(child.record.data)[1:])
    kept = {name: value[-1] for name, value in values.items() if isinstance(value[-1], str)}
    assert kept == {"published": "staged"} | {
        name: name for name in ("header", "payload", "review", "held")
    }


def test_record_of_a_later_format_is_refused():
    _, header, payload = msgspec.msgpack.decode(RECORD.data)
    with pytest.raises(msgspec.ValidationError, match="upgrade"):
        Record(msgspec.msgpack.encode((99, header, payload)))


@pytest.mark.parametrize(("wire_version", "release"), [(1, "0.2.0"), (2, "0.3.0")])
def test_hello_of_an_earlier_wire_version_is_refused(wire_version, release):
    with pytest.raises(LinkRefusedError, match=f"{release} or earlier.*upgrade"):
        verify_hello(LinkHello(1, b"", 0.0, wire_versions=(wire_version,)), b"")


def test_hello_of_a_later_release_that_also_offers_this_wire_version_is_accepted():
    hello = create_hello(b"")
    later = msgspec.structs.replace(hello, wire_versions=(*hello.wire_versions, 99))
    assert verify_hello(later, b"") is None
