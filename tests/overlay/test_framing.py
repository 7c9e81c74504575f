import contextlib
import random

import msgspec
import pytest

from parallax_walk.errors import InvalidMessageError
from parallax_walk.overlay.framing import (
    LINK_CHANNEL,
    MAX_FRAGMENT_SIZE,
    MAX_FRAME_SIZE,
    MAX_LINK_MESSAGE_SIZE,
    FrameDecoder,
    encode_fragment,
)
from parallax_walk.overlay.link_messages import create_hello, decode_link_message


def create_stream(generator):
    """Return interleaved fragments, and the frames that they complete."""
    stream, frames, partial_frames = b"", [], {}
    for _ in range(40):
        channel, is_final = generator.randrange(4), generator.random() < 0.4
        payload = generator.randbytes(generator.choice([0, 1, 3, 4, 5, 60]))
        stream += encode_fragment(channel, payload, is_final)
        partial_frames[channel] = partial_frames.get(channel, b"") + payload
        if is_final:
            frames.append((channel, partial_frames.pop(channel)))
    return stream, frames


def decode_stream(stream, read_size):
    frames = []
    decoder = FrameDecoder(lambda *frame: frames.append(frame))
    for offset in range(0, len(stream), read_size):
        decoder.feed_bytes(stream[offset : offset + read_size])
    return frames


def mutate_bytes(generator, data):
    mutated = bytearray(data)
    for _ in range(generator.randint(1, 4)):
        mutated[generator.randrange(len(mutated))] = generator.randrange(256)
    return bytes(mutated)


@pytest.mark.parametrize("read_size", [1, 2, 3, 5, 64, 10_000])
def test_frames_do_not_depend_on_read_boundaries(read_size):
    for seed in range(50):
        stream, expected = create_stream(random.Random(seed))
        assert decode_stream(stream, read_size) == expected


def test_truncated_stream_yields_only_complete_frames():
    stream, expected = create_stream(random.Random(0))
    for size in range(len(stream)):
        frames = decode_stream(stream[:size], 7)
        assert frames == expected[: len(frames)]


def test_fuzzed_stream_has_one_outcome_for_all_read_sizes():
    generator = random.Random(0)
    error_count = 0
    for _ in range(1000):
        stream = mutate_bytes(generator, create_stream(generator)[0])
        outcomes = []
        for read_size in (1, len(stream)):
            try:
                outcomes.append(decode_stream(stream, read_size))
            except InvalidMessageError as error:
                outcomes.append(str(error))
                error_count += 1
        assert outcomes[0] == outcomes[1]
    assert error_count


def test_fuzzed_link_message_raises_only_invalid_message_error():
    generator = random.Random(0)
    encoded = msgspec.msgpack.encode(msgspec.structs.replace(create_hello(bytes(32)), time=1.0))
    decoded_count = 0
    for _ in range(20_000):
        with contextlib.suppress(InvalidMessageError):
            mutated = mutate_bytes(generator, encoded)
            decode_link_message(mutated[: generator.randrange(len(encoded) + 20)])
            decoded_count += 1
    assert 0 < decoded_count < 20_000


@pytest.mark.parametrize(
    ("fragment", "expected_message"),
    [
        (encode_fragment(LINK_CHANNEL + 1, b""), "channel 33"),
        (encode_fragment(0, bytes(MAX_FRAGMENT_SIZE + 1)), "fragment size"),
        (encode_fragment(LINK_CHANNEL, bytes(MAX_LINK_MESSAGE_SIZE + 1)), "link message"),
        (encode_fragment(LINK_CHANNEL, b"x", is_final=False), "link message"),
    ],
    ids=["channel", "fragment_size", "link_message_size", "fragmented_link_message"],
)
def test_invalid_header_is_refused_before_its_payload(fragment, expected_message):
    with pytest.raises(InvalidMessageError, match=expected_message):
        decode_stream(fragment[:4], 4)


@pytest.mark.parametrize(
    ("channel_count", "expected_message"), [(1, "frame size"), (8, "incomplete")]
)
def test_reassembly_is_bounded(channel_count, expected_message):
    decoder = FrameDecoder(lambda *_: pytest.fail("no frame is complete"))
    with pytest.raises(InvalidMessageError, match=expected_message):
        for index in range(5 * MAX_FRAME_SIZE // MAX_FRAGMENT_SIZE):
            decoder.feed_bytes(
                encode_fragment(index % channel_count, bytes(MAX_FRAGMENT_SIZE), is_final=False)
            )
