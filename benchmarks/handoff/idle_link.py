"""Times a diff on a real TCP link that has been idle, under each congestion control.

    python -m benchmarks.handoff.idle_link serve                # on one machine
    python -m benchmarks.handoff.idle_link send HOST            # on another, as root

Only a heartbeat crosses the link between transfers, as between two visits of a site. A time runs
from the first byte sent to the receiver's one-byte reply, so it includes one round trip.
"""

import argparse
import json
import socket
import statistics
import struct
import threading
import time

SEGMENT_SIZE = 1448
HEARTBEAT_INTERVAL_S = 0.7
HEADER = struct.Struct("!I")


def serve_connection(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with connection, connection.makefile("rb") as stream:
        while header := stream.read(HEADER.size):
            stream.read(HEADER.unpack(header)[0])
            connection.sendall(b"!")


def time_transfer(connection, size):
    start = time.perf_counter()
    connection.sendall(HEADER.pack(size) + bytes(size))
    connection.recv(1)
    return round(1000 * (time.perf_counter() - start), 1)


def measure_link(address, algorithm, size, idle_s, repeat_count):
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SEGMENT_SIZE)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
        connection.connect(address)
        first_ms, *busy_ms = [time_transfer(connection, size) for _ in range(6)]
        idle_ms, round_trips_ms = [], []
        for _ in range(repeat_count):
            for _ in range(round(idle_s / HEARTBEAT_INTERVAL_S)):
                round_trips_ms.append(time_transfer(connection, 0))
                time.sleep(HEARTBEAT_INTERVAL_S)
            idle_ms.append(time_transfer(connection, size))
    return {
        "round_trip_ms": statistics.median(round_trips_ms),
        "first_ms": first_ms,
        "busy_ms": statistics.median(busy_ms),
        "after_idle_ms": idle_ms,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("role", choices=["serve", "send"])
    parser.add_argument("host", nargs="?", default="")
    parser.add_argument("--port", type=int, default=7500)
    parser.add_argument("--sizes", type=int, nargs="+", default=[140_000, 456_000])
    parser.add_argument("--algorithms", nargs="+", default=["cubic", "bbr"])
    parser.add_argument("--idle-s", type=float, default=12.0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    address = (arguments.host, arguments.port)
    if arguments.role == "serve":
        with socket.create_server(address) as listener:
            while True:
                threading.Thread(target=serve_connection, args=listener.accept()[:1]).start()
    for size in arguments.sizes:
        for algorithm in arguments.algorithms:
            result = measure_link(address, algorithm, size, arguments.idle_s, arguments.repeats)
            print(json.dumps({"size": size, "algorithm": algorithm, **result}), flush=True)


if __name__ == "__main__":
    main()
