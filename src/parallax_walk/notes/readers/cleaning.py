"""Normalizes a note, and rejects values that are not the text of a note."""

import base64
import re

from parallax_walk.model.chat import normalize_line_endings
from parallax_walk.notes.note import Conversation, encode_note, get_note_text
from parallax_walk.notes.readers.rows import (
    EXPORTER_MARKERS,
    MAX_NOTE_CHARACTERS,
    BadRow,
    SourceNote,
    is_missing,
)

_MARKUP_PREFIXES = {"{\\rtf": "RTF", "%PDF-": "PDF", "<?xml": "XML"}
_HTML_TAG = re.compile(
    r"<(?:/(?:html|body|div|span|p|b|i|u|a|em|strong|font|pre|table|tr|td|ul|ol|li|h[1-6])>"
    r"|br ?/?>|p>|html[ >]|!doctype )",
    re.IGNORECASE,
)
_XML_START = re.compile(r"<(?:!--|[A-Za-z_][\w.:-]{0,100}[\s/>])")
_XML_END = re.compile(r"""</[A-Za-z_][\w.:-]{0,100}>|["'] ?/>|\sxmlns[:=]""")
_BASE64 = re.compile(r"(?:data:[\w/;=+.-]{0,100},)?([A-Za-z0-9+/]{14}[A-Za-z0-9+/\n]*+={0,2})")
_MIN_BINARY_BASE64_LENGTH = 64
_MISREAD_UTF8 = "UTF-8 that was decoded as Latin-1"
# The start of a list of messages, in JSON or in the Python notation that pandas writes.
_MESSAGE_LIST = re.compile(r"""\[\s*\{\s*["'](?:role|content)["']\s*:""")
_MESSAGE_ROLE = re.compile(r"""["']role["']\s*:\s*["'](?:system|user|assistant)["']""")
# What an exporting system leaves in a text, after a character that a fast search finds first.
_RESIDUES = {
    "\\": {
        "backslash escapes such as \\n": re.compile(r"\\(?:n|[rt](?![a-z])|u[0-9a-fA-F]{4})"),
        "HL7 escapes such as \\.br\\": re.compile(r"\\(?:\.br|\.sp|[EFRST]|X(?:[0-9A-F]{2})+)\\"),
        "RTF control words such as \\par": re.compile(r"\\(?:pard?\b|fs\d|rtf1|'[0-9a-f]{2})"),
    },
    "&": {
        "HTML entities such as &amp;": re.compile(
            r"&(?:[a-zA-Z][a-z]{1,6}|#\d{2,6}|#x[0-9a-fA-F]{1,5});"
        )
    },
    "<": {"XML tags": re.compile(r"<(?:!\[CDATA\[|/(?:content|paragraph|text)>)")},
    "_": {"spreadsheet escapes such as _x000D_": re.compile(r"_x00[0-9A-Fa-f]{2}_")},
    "=": {"quoted-printable escapes such as =0D": re.compile(r"=0[AD]=0[AD]|=[CE][0-9A-F]=[89AB]")},
    "*": {"Markdown emphasis": re.compile(r"\*(?<!\*\*)\*[A-Za-z][^*]{0,200}\*\*(?![*\]])")},
    "\x1b": {"terminal escapes": re.compile("\x1b")},
    "\xc3": {_MISREAD_UTF8: re.compile("\xc3[\x80-\xbf]")},
    "\xc2": {_MISREAD_UTF8: re.compile("\xc2[\xa0-\xbf]")},
    "\xe2": {_MISREAD_UTF8: re.compile("\xe2[\u20ac\x80]")},
    "\ufffd": {"the replacement character U+FFFD": re.compile("\ufffd")},
}


def list_residues(text: str, allows_markup: bool) -> set[str]:
    """Describe each kind of escape or markup in `text`, which is stored as it is."""
    descriptions = set()
    if allows_markup and text and (markup := detect_markup(text)):
        descriptions.add(markup)
    for character in filter(text.__contains__, _RESIDUES):
        for description, pattern in _RESIDUES[character].items():
            if pattern.search(text):
                descriptions.add(description)
    return descriptions


def clean_note(row: SourceNote, allows_markup: bool) -> bytes | BadRow:
    """Return the stored form, which does not depend on the source's line endings or padding."""
    note = row.note
    text = note if isinstance(note, str) else get_note_text(note)
    if len(text) > MAX_NOTE_CHARACTERS:
        return BadRow(row.position, f"note is longer than {MAX_NOTE_CHARACTERS} characters")
    if "\0" in text:
        return BadRow(row.position, "note has NUL characters; check --encoding", is_uncertain=True)
    if isinstance(note, str):
        note = normalize_line_endings(note.removeprefix("\ufeff").strip())
        if is_missing(note):
            return BadRow(row.position, "note is empty, or a marker of a missing value")
        if not allows_markup and (markup := detect_markup(note)):
            return _create_markup_problem(row, markup)
    try:
        return encode_note(note)
    except UnicodeEncodeError:
        reason = "note is not valid text; name its encoding, such as --encoding cp1252"
        return BadRow(row.position, reason, is_uncertain=True)


def find_example_problem(row: SourceNote, allows_markup: bool) -> BadRow | None:
    """Check each string of a supervised example. Return None for a plain note."""
    if isinstance(note := row.note, str):
        return None
    parts = (note.messages,) if isinstance(note, Conversation) else (note.prompt, note.completion)
    for part in parts:
        if isinstance(part, str) and not allows_markup and _is_message_list(part):
            reason = (
                "the prompt or the completion is a string that holds a list of messages; export "
                "JSON Lines with arrays, or all messages as JSON in one column named messages, or "
                "keep the string with --allow-markup"
            )
            return BadRow(row.position, reason, is_uncertain=True)
        texts = [part] if isinstance(part, str) else [message.content for message in part]
        for text in filter(None, map(str.strip, texts)):
            # Exporters write nan, NaN or NAN. Nan is a name.
            if is_missing(text) and text.lower() in EXPORTER_MARKERS and text != "Nan":
                return BadRow(row.position, "a part of the example is a marker of a missing value")
            # Tags such as `<answer>` and long codes are usual in an example.
            if not allows_markup and (markup := detect_markup(text)) in ("HTML", "RTF", "PDF"):
                return _create_markup_problem(row, markup)
    return None


def _is_message_list(text: str) -> bool:
    return bool(_MESSAGE_LIST.match(text.lstrip()) and _MESSAGE_ROLE.search(text))


def _create_markup_problem(row: SourceNote, markup: str) -> BadRow:
    reason = f"note is {markup}; convert it to plain text, or keep it with --allow-markup"
    return BadRow(row.position, reason, is_uncertain=True)


def detect_markup(text: str) -> str | None:
    if text[0] in "{%<":
        for prefix, name in _MARKUP_PREFIXES.items():
            if text.startswith(prefix):
                return name
    if "<" in text and _HTML_TAG.search(text):
        return "HTML"
    if text[0] == "<" and _XML_START.match(text) and _XML_END.search(text):
        return "XML"
    match = None if " " in text else _BASE64.fullmatch(text)
    return "base64" if match and _is_base64(match[1].replace("\n", "")) else None


def _is_base64(text: str) -> bool:
    """Tell encoded data from a long word, which has the same alphabet."""
    if text.islower() or text.isupper() or text.isdigit():
        return False
    if len(text) >= _MIN_BINARY_BASE64_LENGTH and not text.isalpha():
        return True
    try:
        return "".join(base64.b64decode(text, validate=True).decode().split()).isprintable()
    except ValueError:
        return False
