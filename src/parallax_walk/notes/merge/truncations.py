"""Tells a text that an export has cut from one that its author has shortened."""

# A truncated text may end in an ellipsis or in a replacement character.
_MARKS = (b"...", "\u2026".encode(), "\ufffd".encode())
_MARK_BYTES, _MIN_TRUNCATED_BYTES = 4, 32
# The cell sizes of spreadsheets, database columns and their drivers.
_SPREADSHEET_LIMITS = (32_767, 50_000)
_CELL_LIMITS = (255, 256, 1024, 2000, 4000, 4096, 8000, 8192, 65_535, *_SPREADSHEET_LIMITS)


def is_truncated(stored_text: bytes, text: bytes) -> bool:
    start = text[: max(_MIN_TRUNCATED_BYTES, len(text) - _MARK_BYTES)]
    return len(text) < len(stored_text) and stored_text.startswith(start)


def is_cut(stored_text: bytes, text: bytes) -> bool:
    """Whether `text` ends at a cell's limit, or within a sentence of `stored_text`."""
    if not _CELL_LIMITS[0] - _MARK_BYTES <= len(text) < len(stored_text):
        return False
    if not is_truncated(stored_text, text):
        return _fills_cell(text, _SPREADSHEET_LIMITS)
    if _fills_cell(text, _CELL_LIMITS):
        return True
    if not stored_text.startswith(text):
        return text.endswith(_MARKS)
    rest = stored_text.removeprefix(text)
    ends_sentence = rest[:1].isspace() and text.endswith((b".", b"!", b"?"))
    return not (ends_sentence or rest.lstrip(b" \t").startswith(b"\n"))


def _fills_cell(text: bytes, limits: tuple[int, ...]) -> bool:
    """The cell may have had CRLF and a final space, and its limit may count bytes or UTF-16."""
    sizes = (len(text), len(text.decode(errors="replace").encode("utf-16-le")) // 2)
    return any(
        0 <= limit - size - return_count <= 2
        for limit in limits
        for size in sizes
        for return_count in (0, text.count(b"\n"))
    )
