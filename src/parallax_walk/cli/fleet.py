"""`parallax fleet`: every member's state, from one node."""

from collections import Counter
from datetime import timedelta

from parallax_walk.cli import api_options as options
from parallax_walk.status import FleetSite

_HEADER = ("SITE", "REGION", "RELEASE", "LAST UPDATE", "BUDGET SPENT", "CERTIFICATE", "PROBLEMS")


def show_fleet(
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Show each site's release, last update, budget, certificate expiry and problems."""
    with options.create_client(urls, api_key, ca_file) as client:
        sites = client.list_fleet()
    if as_json:
        options.print_json(sites)
    else:
        options.print_text(format_fleet(sites))


def format_fleet(sites: list[FleetSite]) -> str:
    releases = Counter(site.release or "unknown" for site in sites).most_common()
    problems = Counter(problem for site in sites for problem in site.problems.items())
    return "\n".join(
        [
            options.format_table([_HEADER, *map(_format_site, sites)]),
            "",
            f"Sites with problems: {sum(bool(site.problems) for site in sites)} of {len(sites)}.",
            *(f"{code} ({count}): {text}" for (code, text), count in problems.items()),
            "Releases: " + ", ".join(f"{release} ({count})" for release, count in releases),
        ]
    )


def _format_site(site: FleetSite) -> tuple[str, ...]:
    age_s = site.update_age_s
    return (
        site.site_id,
        site.region,
        site.release or "-",
        "none recent" if age_s is None else f"{timedelta(seconds=round(age_s))} ago",
        "-" if site.spent_share is None else f"{site.spent_share:.1%}",
        f"{site.certificate_expiry:%Y-%m-%d}" if site.certificate_expiry else "-",
        ", ".join(site.problems),
    )
