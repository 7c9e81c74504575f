"""The memory and the stored bytes of each site over many private updates, in the simulator.

    python -m benchmarks.handoff.simulate_growth --updates 100000

Memory is the size of the objects that an engine references, by the component that reaches them
first. Each value is the largest of the sites. The simulator's checker is off. The last site
prunes no row, as under the default retention. Its ledger is listed apart, and audited at the end.
"""

import argparse
import gc
import sys
from collections import Counter
from types import FunctionType, ModuleType

import msgspec

from benchmarks.handoff.simulate_data_plane import IgnoredCalls
from parallax_walk.admin.audit import audit_rows
from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.testbed.scenario import Readers, create_scenario
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation

SAMPLE_COUNT, LISTED_COMPONENT_COUNT, PARAMETER_COUNT = 10, 5, 512


def measure_components(host):
    components = {**vars(host.engine), "budget_backup": host.budget_backup}
    seen = {id(item) for item in (host, host.engine, host.store, *components.values())}
    sizes = Counter()
    for name, component in components.items():
        stack = gc.get_referents(component) if component is not host else []
        while stack:
            item = stack.pop()
            is_simulator = type(item).__module__.startswith("parallax_walk.testbed")
            if id(item) in seen or is_simulator or isinstance(item, type | ModuleType):
                continue
            seen.add(id(item))
            sizes[name] += sys.getsizeof(item)
            is_function = isinstance(item, FunctionType)
            stack += (item.__closure__ or ()) if is_function else gc.get_referents(item)
    return sizes


def measure_disk(disk):
    return Counter(
        values=sum(map(len, disk.values.values())),
        blobs=sum(map(len, disk.blobs.values())),
        ledger=sum(len(msgspec.msgpack.encode(row)) for row in disk.rows.values()),
        budget=len(disk.budget_file),
    )


def print_sample(world):
    memory, disk, total_size = Counter(), Counter(), 0
    for host in world.hosts.values():
        sizes = measure_components(host)
        memory, total_size = memory | sizes, max(total_size, sizes.total())
        sizes = measure_disk(host.store)
        if host.site == len(world.hosts) - 1:
            sizes["full_ledger"] = sizes.pop("ledger")
        disk |= sizes
    largest = {name: size // 1000 for name, size in memory.most_common(LISTED_COMPONENT_COUNT)}
    stored = {name: size // 1000 for name, size in disk.items()}
    count = world.event_counts["saved"]
    print(f"{count} saves: memory {total_size // 1000} kB {largest}, disk kB {stored}", flush=True)


def print_audit(world):
    host = world.hosts[len(world.hosts) - 1]
    rows = host.store.read_rows(1, len(host.store.rows))
    report = audit_rows(rows, [world.manifest], verify=host.verify_signature)
    print(report)
    if report.errors or report.gaps or report.first_slot != 1:
        raise SystemExit("the audit does not cover the whole run")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--updates", type=int, default=100_000)
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--lookahead-depth", type=int, default=8)
    parser.add_argument("--retention-slots", type=int, default=2000)
    arguments = parser.parse_args()
    scenario = create_scenario(arguments.sites, train_ms=20.0, readers=Readers(4, 1.0))
    schedule = msgspec.structs.replace(
        Schedule(1, scenario, WalkSettings(publish_interval_s=10.0), (), PARAMETER_COUNT),
        lookahead_depth=arguments.lookahead_depth,
        ledger_retention_slots=arguments.retention_slots,
        privacy=PrivacySettings(planned_visit_count=2 * arguments.updates // arguments.sites),
    )
    gc.set_threshold(200_000, 100, 1000)
    world = Simulation(schedule)
    disk = world.machines[-1].disk = SimulatedDisk(world.machines[-1].disk.store_id)
    disk.mark_continuous()
    disk.sync()
    world.checker = IgnoredCalls()
    world.checker.check_batch = lambda *arguments: arguments[-1]
    world.start()
    for index in range(1, SAMPLE_COUNT + 1):
        while world.event_counts["saved"] < arguments.updates * index // SAMPLE_COUNT:
            count = world.event_counts["saved"]
            world.loop.run_for(10.0)
            if world.event_counts["saved"] == count:
                raise SystemExit(f"no save for 10 s after {count}: {dict(world.event_counts)}")
        print_sample(world)
    print_audit(world)


if __name__ == "__main__":
    main()
