"""Resolves the target of a fault to sites, from the state of the walk when the fault fires."""

from parallax_walk.protocol.records import Record
from parallax_walk.testbed.simulator.copies import list_log_sites
from parallax_walk.testbed.simulator.schedule import Target
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.walk.state import decode_walk_state


def get_newest_record(simulation: Simulation) -> Record:
    return next(reversed(simulation.checker.proposed.values()))


def resolve_target(simulation: Simulation, target: Target, holder: int | None) -> list[int]:
    random, record = simulation.random, get_newest_record(simulation)
    regions = simulation.static_view.regions[: len(simulation.machines)]
    all_sites = range(len(regions))
    acceptors = [voter.site for voter in record.child_acceptors]
    if holder is None:
        holder = record.next_holder.site if record.next_holder else acceptors[-1]
    entry = simulation.hosts[holder].engine.replica.latest.chain.entries[-1]
    route = [
        site for site in dict.fromkeys(decode_walk_state(entry.walk_state).route) if site != holder
    ]
    match target:
        case "holder":
            return [holder]
        case "receiver":
            return route[:1] or [holder]
        case "route":
            return [holder, *route[: random.randint(1, 4)]]
        case "previous":
            return [record.author]
        case "acceptor":
            return [random.choice(acceptors)]
        case "acceptors":
            sites = random.sample(acceptors, random.randint(min(2, len(acceptors)), len(acceptors)))
            return list(dict.fromkeys([holder] * random.randint(0, 1) + sites))
        case "three_acceptors":
            return random.sample(acceptors, min(3, len(acceptors)))
        case "quorum":
            return random.sample(acceptors, min(random.choice([4, 4, 5, 7]), len(acceptors)))
        case "two_regions":
            pair = {regions[random.choice(acceptors)] for _ in range(2)}
            return [site for site in all_sites if regions[site] in pair]
        case "site":
            return [random.choice(all_sites)]
        case "sites":
            return random.sample(all_sites, random.randint(1, (len(regions) + 1) // 2))
        case "region":
            return [site for site in all_sites if regions[site] == regions[holder]]
        case "backup_site" | "backup_sites":
            sites = [site for site in all_sites if site not in list_log_sites(record)] or [holder]
            count = 1 if target == "backup_site" else random.randint(2, 5)
            return random.sample(sites, min(count, len(sites)))
        case "all":
            return random.sample(all_sites, len(regions))
