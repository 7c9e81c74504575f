"""A restored site counts the majority in its own manifest, which may be as old as its backup."""

from msgspec.structs import replace

from tests.simulator.test_restore_limit import create_meshed_simulation


def restore_beside_removed_sites(has_current_manifest):
    """Cut off and remove 6 of 16 sites, then restore 3 of the 10 members to that side."""
    simulation = create_meshed_simulation(16)
    simulation.start()
    simulation.loop.run_for(6)
    committee = [voter.site for voter in simulation.checker.chosen[-1].child_acceptors]
    backups = [machine.disk.create_backup() for machine in simulation.machines]
    removed = committee[:2] + [site for site in range(16) if site not in committee][:4]

    def set_isolated(sites, is_isolated):
        outbound = simulation.links.list_crossing(sites)
        simulation.links.set_cut(outbound + [endpoint.peer for endpoint in outbound], is_isolated)

    set_isolated(removed, True)
    sites = tuple(
        replace(site, removed=index in removed)
        for index, site in enumerate(simulation.manifest.sites)
    )
    signed_manifest = simulation.sign_manifest(replace(simulation.manifest, serial=2, sites=sites))
    host = simulation.hosts[committee[-1]]
    simulation.loop.call_later(0, host, host.engine.install_manifest, signed_manifest)
    simulation.loop.run_for(10)

    if has_current_manifest:
        for machine in simulation.machines:
            machine.signed_manifest = signed_manifest
    island = removed
    for site in committee[2:5]:
        simulation.stop_site(site, is_silent=False)
        simulation.machines[site].disk = backups[site]
        set_isolated([*island, site], True)
        set_isolated(island, False)
        island = [*island, site]
        simulation.start_site(site)
        simulation.loop.run_for(10)
    return [simulation.hosts[site].engine.replica.has_rejoined for site in committee[2:5]]


def test_minority_with_the_current_manifest_does_not_rejoin():
    assert restore_beside_removed_sites(has_current_manifest=True) == [False] * 3


def test_majority_of_an_old_manifest_does_not_rejoin():
    assert restore_beside_removed_sites(has_current_manifest=False) == [False] * 3
