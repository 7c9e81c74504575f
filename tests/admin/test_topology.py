import itertools

import networkx
import pytest
from msgspec.structs import replace

from parallax_walk.admin.inventory import encode_links_csv, load_or_propose_links, load_sites
from parallax_walk.admin.topology import check_topology, propose_links
from parallax_walk.config.manifest import Link, Site
from parallax_walk.errors import ConfigurationError
from tests.admin.consortia import create_sites

SITES_CSV = (
    "site_id,region,address,uplink_mbit_s\na,north,a.example:1,20\nb,south,,\nc,east,[::1]:1,\n"
)
EXPECTED_SITES = [
    Site("a", "north", (), "a.example:1", 20.0),
    Site("b", "south", ()),
    Site("c", "east", (), "[::1]:1"),
]


@pytest.mark.parametrize("site_count", [4, 5, 8, 33, 200])
@pytest.mark.parametrize("has_outbound_only_sites", [False, True])
def test_proposed_topology_has_no_warning(site_count, has_outbound_only_sites):
    sites = create_sites(site_count)
    if has_outbound_only_sites:
        sites[::5] = [replace(site, address=None) for site in sites[::5]]
    report = check_topology(sites, propose_links(sites))
    assert report.errors == report.warnings == []
    assert min(4, site_count - 1) <= report.min_degree <= report.max_degree <= 12


def test_weak_cuts_and_too_few_regions_are_reported():
    sites = create_sites(10, region_count=2)
    cliques = [*itertools.combinations(range(5), 2), *itertools.combinations(range(5, 10), 2)]
    links = [Link(a, b) for a, b in cliques]
    assert "no path" in check_topology(sites, links).errors[0]
    report = check_topology(sites, [*links, Link(0, 5)])
    assert report.errors == []
    for expected in ("region count is 2", "network: s0, s5", "s0--s5", "loss of region r0"):
        assert expected in "\n".join(report.warnings)


@pytest.mark.parametrize("cut_size", [2, 3, 4])
def test_cut_of_fewer_than_four_sites_is_reported(cut_size):
    # Two cliques share the sites from s0 on. The leaf s14 must not hide their cut.
    left, right = [*range(cut_size), 4, 5, 6], [*range(cut_size), *range(7, 14)]
    right += range(cut_size, 4)
    pairs = {*itertools.combinations(left, 2), *itertools.combinations(right, 2), (13, 14)}
    report = check_topology(create_sites(15), [Link(a, b) for a, b in pairs])
    cut = ", ".join(f"s{index}" for index in range(cut_size))
    expected = [f"weak cut: the loss of {cut} together disconnects s4, s5, s6"] * (cut_size < 4)
    assert [warning for warning in report.warnings if "together" in warning] == expected


def test_weak_cuts_match_the_exact_connectivity():
    weak_count = 0
    for seed in range(60):
        graph = networkx.connected_watts_strogatz_graph(16, 4, 0.0)
        networkx.connected_double_edge_swap(graph, 1 + seed % 3, seed=seed)
        report = check_topology(create_sites(16, 16), [Link(a, b) for a, b in graph.edges])
        is_weak = networkx.node_connectivity(graph) < 4
        assert any("weak cut" in warning for warning in report.warnings) == is_weak
        weak_count += is_weak
    assert 0 < weak_count < 60


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"region": "R1."}, "'R1.' and 'r1' count as different regions"),
        ({"address": "0.0.0.0:7400"}, "the address of s0 is a wildcard"),
        ({"address": "127.0.0.1:7401"}, "the same address: s0, s1"),
    ],
)
def test_site_list_mistake_is_reported(fields, expected):
    sites = create_sites(8)
    sites[0] = replace(sites[0], **fields)
    [warning] = check_topology(sites, propose_links(sites)).warnings
    assert expected in warning


def test_link_between_two_outbound_only_sites_is_an_error():
    sites = [replace(site, address=None) for site in create_sites(3)]
    assert "cannot be dialed" in check_topology(sites, [Link(0, 1), Link(1, 2)]).errors[0]


@pytest.mark.parametrize(
    "text",
    [
        SITES_CSV,
        "\ufeff" + SITES_CSV.replace("\n", "\r\n") + ",,,\r\n\r\n",
        SITES_CSV.replace(",", ";").replace("site_id", "Site_ID"),
        SITES_CSV.replace(",", "\t").replace("site_id", "Site ID"),
        SITES_CSV.replace(",", " , ").replace("north ", '"north"'),
    ],
)
def test_csv_variants_give_the_same_sites(tmp_path, text):
    (tmp_path / "sites.csv").write_text(text, newline="")
    assert load_sites(tmp_path / "sites.csv") == EXPECTED_SITES


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "at least 3"),
        (SITES_CSV.replace("address", "adress"), "column 'adress'"),
        (SITES_CSV + "A,west\n", "twice"),
        (SITES_CSV + "d\n", "line 5.*region"),
        (SITES_CSV + "d,west,d:1,fast\n", "line 5.*uplink_mbit_s"),
        (SITES_CSV + "d,west,d:1,1,5\n", "line 5.*no column name"),
        (SITES_CSV + "d,west,d:1,nan\n", "positive finite"),
        (SITES_CSV.replace("uplink_mbit_s", "uplink_gbit_s"), "rename it to uplink_mbit_s"),
        (SITES_CSV.replace(",", ";") + "d;west;d:1;1.000\n", "line 5.*1000 or 1.0000"),
        (SITES_CSV + 'd,west,d:1,"1,000"\n', "line 5.*thousands"),
        ("site_id,region,uplink_mbit_s,contact\na,west,1,5,\n", "line 2.*decimal comma"),
        ('site_id,region,contact\na,west,"x\nb,west,y"\n', "look like rows"),
        ("name,region\na,west\n", "no header with the columns site_id and region"),
        (SITES_CSV + "../d,west\n", "site id"),
    ],
)
def test_invalid_site_list_names_the_cause(tmp_path, text, message):
    (tmp_path / "sites.csv").write_text(text)
    with pytest.raises(ConfigurationError, match=message):
        load_sites(tmp_path / "sites.csv")


@pytest.mark.parametrize("title", ["", "sep=;\n", "Our sites, 2026;;;\n;;;\n"])
def test_site_list_may_have_a_title_an_extra_column_and_decimal_commas(tmp_path, caplog, title):
    rows = "a;Smith, J.;west;2,5\nb;;west;1000\nc;;east;0,125\n"
    (tmp_path / "sites.csv").write_text(f"{title}Site ID;Contact;Region;Uplink (Mbit/s)\n{rows}")
    sites = load_sites(tmp_path / "sites.csv")
    assert [(site.site_id, site.region, site.uplink_mbit_s) for site in sites] == [
        ("a", "west", 2.5),
        ("b", "west", 1000),
        ("c", "east", 0.125),
    ]
    assert "ignoring the columns contact" in caplog.text


@pytest.mark.parametrize("name", ["sites.csv", "sites.toml"])
def test_oversized_site_list_is_refused(tmp_path, name):
    with (tmp_path / name).open("wb") as file:
        file.truncate(3 * 10**9)
    with pytest.raises(ConfigurationError, match="larger than the limit"):
        load_sites(tmp_path / name)


def test_links_load_from_toml_and_round_trip_through_csv(tmp_path):
    site_file, link_file = tmp_path / "sites.toml", tmp_path / "links.csv"
    tables = [f'[[sites]]\nsite_id = "{name}"\nregion = "r"\n' for name in "abc"]
    site_file.write_text("".join(tables) + '[[links]]\na = "a"\nb = "c"\nmbit_s = 20\n')
    sites = load_sites(site_file)
    assert load_or_propose_links(sites, site_file, None) == [Link(0, 2, 20.0)]
    links = [Link(0, 1), Link(1, 2, 5.0, 30.0)]
    link_file.write_bytes(encode_links_csv(sites, links))
    assert load_or_propose_links(sites, site_file, link_file) == links
