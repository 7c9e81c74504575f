"""`parallax access-log`: who used this site's API."""

from collections import Counter, defaultdict
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from parallax_walk.cli import api_options as options
from parallax_walk.config.loading import load_node_config
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.access_files import CATEGORIES, read_records

COLUMNS = (*CATEGORIES, "prompt_tokens", "completion_tokens")


def show_access_log(
    source: Annotated[
        Path, typer.Argument(exists=True, help="node.toml, or a copy of the log's directory.")
    ] = Path("node.toml"),
    since: Annotated[datetime | None, typer.Option(help="The earliest time, in UTC.")] = None,
    until: Annotated[datetime | None, typer.Option(help="Only earlier times, in UTC.")] = None,
    identity: Annotated[str | None, typer.Option(help="Only identities with this text.")] = None,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print each request as a line of JSON.")
    ] = False,
) -> None:
    """Count each identity's queries, downloads, operator's calls and refusals."""
    is_copy = source.is_dir()
    directory = source if is_copy else Path(load_node_config(source).api.access_log_directory)
    if not any(path.suffix == ".jsonl" for path in directory.iterdir()):
        raise ConfigurationError(f"{directory} holds no access log")
    start = (since or datetime.min).replace(tzinfo=UTC)
    end = (until or datetime.max).replace(tzinfo=UTC)
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    last_times: dict[str, datetime] = {}
    for category in CATEGORIES:
        for record in read_records(directory, category, _print_warning):
            name = record.identity or "unidentified"
            if not start <= record.time < end or (identity or "") not in name:
                continue
            if as_json:
                fields = {"category": category, **msgspec.to_builtins(record)}
                print(msgspec.json.encode(fields).decode())
            total = totals[name]
            total[category] += record.count
            total["prompt_tokens"] += record.prompt_tokens or 0
            total["completion_tokens"] += record.completion_tokens or 0
            last_times[name] = max(last_times.get(name, start), record.time)
    if not as_json:
        rows = [
            (name, *(f"{total[key]:,}" for key in COLUMNS), f"{last_times[name]:%Y-%m-%d %H:%M}")
            for name, total in sorted(totals.items())
        ]
        options.print_table([("identity", *COLUMNS, "last (UTC)"), *rows])


def _print_warning(message: str) -> None:
    options.print_text(f"warning: {message}", err=True)
