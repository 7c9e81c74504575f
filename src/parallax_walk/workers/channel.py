"""The worker's end of its connection to a node."""

import select
import socket
import time
import traceback
from pathlib import Path

from parallax_walk.errors import ParallaxError
from parallax_walk.training.padding import WAKEUP_INTERVAL_S
from parallax_walk.workers.messages import Message, encode_frame, pop_message

_READ_SIZE = 1 << 16


class WorkerChannel:
    """A blocking message stream. It raises SystemExit once the node has closed its end."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._received = bytearray()

    def send(self, message: Message) -> None:
        try:
            self._connection.sendall(encode_frame(message))
        except ConnectionError:
            raise SystemExit from None

    def receive(self, deadline: float | None = None) -> Message | None:
        """Return the next message, or None at `deadline`, a `time.monotonic()` value."""
        while (message := pop_message(self._received)) is None:
            if deadline is not None and not self._wait_for_data(deadline):
                return None
            try:
                data = self._connection.recv(_READ_SIZE)
            except ConnectionError:
                raise SystemExit from None
            if not data:
                raise SystemExit
            self._received += data
        return message

    def _wait_for_data(self, deadline: float) -> bool:
        while True:
            remaining_s = max(0.0, deadline - time.monotonic())
            # Linux may extend a select timeout by 0.1%, so a long wait ends with a short one.
            timeout_s = remaining_s * 0.99 if remaining_s > 0.02 else remaining_s
            timeout_s = min(timeout_s, WAKEUP_INTERVAL_S)
            if select.select([self._connection], [], [], timeout_s)[0]:
                return True
            if timeout_s == remaining_s:
                return False


def describe_exception(error: Exception) -> str:
    """Return a description without the text of library exceptions, which may quote notes."""
    if isinstance(error, ParallaxError):
        return str(error)
    text = str(error)
    if isinstance(error, MemoryError) or "out of memory" in text or "can't allocate" in text:
        return (
            "the worker ran out of memory; lower training.batch_size and raise "
            "training.gradient_accumulation_steps, or lower worker.max_batch_size for inference"
        )
    frame = traceback.extract_tb(error.__traceback__)[-1]
    location = "/".join(Path(frame.filename).parts[-2:])
    return f"the worker raised {type(error).__name__} at {location}:{frame.lineno}"
