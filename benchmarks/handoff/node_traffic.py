"""Print the bytes per second that each node of this machine sends, in consecutive windows.

Run it beside `parallax multihost run`, or on the directory of `parallax cluster up`. The median
over nodes and windows is the traffic of an idle node.

    python -m benchmarks.handoff.node_traffic prepared --window-s 20 --window-count 6
"""

import argparse
import json
import time
import tomllib
from pathlib import Path

import urllib3


def read_sent_byte_count(api_address):
    status = urllib3.request("GET", f"http://{api_address}/admin/status", timeout=10).json()
    return time.monotonic(), status["counters"]["bytes_sent"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--window-s", type=float, default=20)
    parser.add_argument("--window-count", type=int, default=6)
    arguments = parser.parse_args()
    configs = [tomllib.loads(p.read_text()) for p in arguments.directory.glob("sites/*/node.toml")]
    addresses = {config["site_id"]: config["api"]["listen_address"] for config in configs}
    previous = {site_id: read_sent_byte_count(address) for site_id, address in addresses.items()}
    for _ in range(arguments.window_count):
        time.sleep(arguments.window_s)
        rates = {}
        for site_id, address in addresses.items():
            start_time, start_count = previous[site_id]
            end_time, end_count = previous[site_id] = read_sent_byte_count(address)
            rates[site_id] = round((end_count - start_count) / (end_time - start_time))
        print(json.dumps({"time": time.time(), "bytes_per_s": rates}), flush=True)


if __name__ == "__main__":
    main()
