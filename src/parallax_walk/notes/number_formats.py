"""The formats in which spreadsheets and reports write an identifier.

A store does not remove them: 1.234 and 123.456.789 are also identifiers in their own right.
"""

import re
import unicodedata

from parallax_walk.notes.identifiers import normalize_text

PLAIN = "none"
# The first keep a spreadsheet from converting the value.
_WRAPPERS = {"formula": ('="', '"'), "apostrophe": ("'", ""), "quotes": ('"', '"')}
_SEPARATORS = {",": "comma", ".": "period", " ": "space", "'": "apostrophe", "\u2019": "apostrophe"}
# India groups by two digits above the thousands.
_GROUPED_NUMBER = re.compile(r"(\d{1,3}([,.' \u2019])(?:\d{2,3}\2)*\d{3})(?:[.,]00?)?")
_PUNCTUATED_NUMBER = re.compile(r"(?:[\W_]*\d){4,}[\W_]*")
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


def is_punctuated_number(text: str) -> bool:
    """Whether `text` has only digits and punctuation, as 123-45-67 has."""
    is_possible = len(text) <= _MAX_NUMBER_LENGTH and not text.isdigit()
    return is_possible and _PUNCTUATED_NUMBER.fullmatch(text) is not None


def list_formatted_spellings(plain_identifier: str) -> list[str]:
    spellings = [start + plain_identifier + end for start, end in _WRAPPERS.values()]
    if plain_identifier.isdecimal() and 3 < len(plain_identifier) <= _MAX_NUMBER_LENGTH:
        grouped = f"{int(plain_identifier):,}"
        spellings += (grouped.replace(",", separator) for separator in _SEPARATORS)
    # The store reads 12.000 as 12.
    return [item for item in spellings if len(item) > 7 or not item.endswith(".000")]
