"""The forms in which earlier releases stored an identifier."""

import re

from parallax_walk.notes.identifiers import Identifier, normalize_text

_VERSION_3_INTEGER = re.compile(r"0*(\d+)(?:\.0)?")
_MAX_ZERO_COUNT = 18
_ZEROS = ["0" * count for count in range(1, _MAX_ZERO_COUNT + 1)]


def list_earlier_forms(identifier: str, includes_other_types: bool) -> list[Identifier]:
    """Return the other forms under which format version 3 or earlier may have stored it.

    With `includes_other_types`, also those of an export with another type of column.
    """
    prefix, text = (
        getattr(identifier, "prefix", ""),
        getattr(identifier, "earlier_text", identifier),
    )
    texts, forms = [text], set()
    if includes_other_types:
        if not may_be_other_identifier(hex_text := text.encode(errors="surrogatepass").hex()):
            texts.append(hex_text)
        if (value := normalize_text(text)).isdigit():
            texts += [value, f"{value}.0", *(zeros + value for zeros in _ZEROS if prefix)]
            exponent_forms = (
                f"{value[0]}e+{len(value) - 1:02}",
                f"{value[0]}.{value[1:].rstrip('0') or 0}E{len(value) - 1}",
            )
            texts += [form for form in exponent_forms if normalize_text(form) == value]
            # Further zeros do not change how it is normalized.
            decimal = normalize_text(f"{prefix}{value}.00", _VERSION_3_INTEGER)
            forms = {decimal, *(decimal + zeros for zeros in _ZEROS[:-2])}
    forms |= {normalize_text(prefix + text, _VERSION_3_INTEGER) for text in texts}
    return [Identifier(form) for form in sorted(forms - {normalize_text(identifier)})]


def may_be_other_identifier(earlier_form: str) -> bool:
    """The bytes of `12` were stored as 3132, which a site may use as a number too."""
    return earlier_form.isdigit() and len(earlier_form) < 10
