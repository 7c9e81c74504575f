"""Manifest edits that read files: importing an adapter, and pinning evaluation texts."""

import tempfile
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.adapter.peft_import import read_peft_adapter
from parallax_walk.config.evaluation import validate_evaluation_texts
from parallax_walk.config.manifest import Manifest, Rollback
from parallax_walk.notes.formats.rows import ReadOptions
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.reading import SourceReader
from parallax_walk.protocol.versions import Version


def order_import(manifest: Manifest, adapter_directory: Path, serial: int) -> Manifest:
    """Return `manifest` with an order to commit the adapter. `serial` is that of its signature."""
    weights = read_peft_adapter(adapter_directory, manifest.model)
    order = Rollback(serial, Version(0, weights.weights_hash, 0), is_import=True)
    return replace(manifest, rollback=order)


def pin_texts(manifest: Manifest, sources: Sequence[Path], text_column: str | None) -> Manifest:
    """Read `sources` as `parallax data prepare` does. Without any, the texts are unpinned."""
    texts: list[str] = []
    options = ReadOptions(text_column=text_column, ignores_other_columns=True)
    with tempfile.TemporaryDirectory() as name:
        reader = SourceReader(sources, Path(name), options)
        for record in reader.read_records() if sources else ():
            if isinstance(record, NoteRecord) and reader.report.note_count > len(texts):
                texts.append(record.text.decode())
            validate_evaluation_texts(texts)
    return replace(manifest, evaluation_texts=tuple(texts))
