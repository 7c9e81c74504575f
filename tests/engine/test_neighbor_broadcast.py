from types import SimpleNamespace

from parallax_walk.engine.versions.broadcast import REPEAT_INTERVAL_S, NeighborBroadcast


def test_changes_within_the_interval_share_one_message():
    now, sent, timers = 0.0, [], []
    context = SimpleNamespace(
        get_time=lambda: now,
        request_poll=None,
        network=SimpleNamespace(send_to_neighbors=lambda _, message: sent.append((now, message))),
        host=SimpleNamespace(
            clock=SimpleNamespace(call_later=lambda delay_s, _: timers.append(now + delay_s))
        ),
    )
    broadcast = NeighborBroadcast(context, SimpleNamespace(list_live=lambda: [1]))
    for now, message in [(0, "a"), (0.25, "b"), (0.5, "c"), (1, "c"), (3, "d"), (4, "d")]:  # noqa: B007
        broadcast.set_message(message, min_interval_s=1)
        broadcast.poll()
    now = 3 + REPEAT_INTERVAL_S
    broadcast.poll()
    assert sent == [(0, "a"), (1, "c"), (3, "d"), (now, "d")]
    assert timers == [1]
