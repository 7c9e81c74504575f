"""The change log of one note, with future and missing versions, exported in part or in full."""

import random
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from tests.notes.note_rows import VOID

FUTURE_SHARE, MISSING_SHARE = 0.1, 0.2


class LogExport(NamedTuple):
    """`text` is the note's true text after the export, or None if it is retracted."""

    rows: list[tuple]
    latest_row: tuple
    text: str | None
    # The texts that precede the latest retraction.
    retracted_texts: frozenset[str]
    import_time_ns: int


def generate_exports(seed, export_count=4):
    """Each export has up to three changes. A full log also has all earlier ones."""
    generator = random.Random(seed)
    is_full_log, has_times = generator.random() < 0.6, generator.random() < 0.5
    time, log, text, retracted_texts = datetime(2025, 6, 1, 8), [], None, frozenset()
    for _ in range(export_count):
        start_index = 0 if is_full_log else len(log)
        for _ in range(generator.randint(1, 3)):
            time += timedelta(hours=generator.choice([1, 30, 50]))
            fault = generator.random()
            stated_time = time.replace(year=2190) if fault < FUTURE_SHARE else time
            version = stated_time.isoformat() if has_times else stated_time.date().isoformat()
            version *= fault < 1 - MISSING_SHARE
            if text and generator.random() < 0.45:
                log.append((1, 1, generator.choice(["", text]), VOID, version))
                text, retracted_texts = None, frozenset(row[2] for row in log)
            else:
                log.append((1, 1, text := f"text {len(log)}", "final", version))
        rows = generator.sample(log[start_index:], len(log) - start_index)
        import_time_ns = int(time.replace(tzinfo=UTC).timestamp() + 60) * 10**9
        yield LogExport(rows, log[-1], text, retracted_texts, import_time_ns)
