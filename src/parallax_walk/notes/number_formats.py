"""The formats in which spreadsheets and reports write an identifier.

A store does not remove them: 1.234 and 123.456.789 are also identifiers in their own right.
"""

import re
import unicodedata

from parallax_walk.notes.identifiers import Identifier, normalize_text

PLAIN = "none"
# The first keep a spreadsheet from converting the value.
_WRAPPERS = {"formula": ('="', '"'), "apostrophe": ("'", ""), "quotes": ('"', '"')}
_SEPARATORS = {",": "comma", ".": "period", " ": "space", "'": "apostrophe", "\u2019": "apostrophe"}
# India groups by two digits above the thousands.
_GROUPED_NUMBER = re.compile(r"(\d{1,3}([,.' \u2019])(?:\d{2,3}\2)*\d{3})(?:[.,]00?)?")
_PUNCTUATED_NUMBER = re.compile(r"(?!-\d+$)(?:[\W_]*\d){4,}[\W_]*")
_MAX_NUMBER_LENGTH = 64


def split_format(identifier: str) -> tuple[str, str | None, str]:
    """Return the wrapper, the thousands separator and the identifier without them.

    The separator is None for a number that is too short to have one.
    """
    text, wrapper = unicodedata.normalize("NFKC", identifier), PLAIN
    for name, (start, end) in _WRAPPERS.items() if text[:1] in "='\"" else ():
        if text.startswith(start) and text.endswith(end) and len(text) > len(start + end):
            text, wrapper = text.removeprefix(start).removesuffix(end), name
            break
    if (normalized := normalize_text(text)).isdigit():
        return wrapper, PLAIN if len(normalized) > 3 else None, normalized
    if match := _GROUPED_NUMBER.fullmatch(text):
        return wrapper, _SEPARATORS[match[2]], match[1].replace(match[2], "")
    return wrapper, PLAIN, normalized


def is_decimal_fraction(text: str) -> bool:
    """Whether `text`, as 312.99 does, has a period that is no thousands separator."""
    integer, _, fraction = text.partition(".")
    return integer.isdigit() and fraction.isdigit()


def strip_punctuation(text: str) -> str:
    """Return the digits of a number such as 123-45-67, and any other text as it is."""
    if len(text) > _MAX_NUMBER_LENGTH or not _PUNCTUATED_NUMBER.fullmatch(text):
        return text
    return normalize_text("".join(filter(str.isdigit, text)))


def list_other_spellings(identifier: str) -> list[str]:
    """Return normalized identifiers. A wrapper keeps the leading zeros that `identifier` has."""
    plain = identifier if identifier.isalnum() else split_format(identifier)[2]
    normalized = normalize_text(plain)
    spellings = {
        start + text + end for start, end in _WRAPPERS.values() for text in (plain, normalized)
    }
    if normalized.isdecimal() and 3 < len(normalized) <= _MAX_NUMBER_LENGTH:
        grouped = f"{int(normalized):,}"
        spellings.update(grouped.replace(",", separator) for separator in _SEPARATORS)
        # The store reads 12.000 as 12.
        spellings.discard(f"{normalized[:-3]}.000")
    return list(map(Identifier, {normalized, *spellings} - {normalize_text(identifier)}))
