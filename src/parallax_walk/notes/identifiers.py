"""Normalizes the identifiers of patients and notes, and lists the forms of earlier releases."""

import re
import unicodedata

_FHIR_PATIENT_REFERENCE = re.compile(
    r"(?:.*/)?patient/([^/]+)(?:/_history/.*)?|urn:uuid:(.+)", re.IGNORECASE
)
# Three zeros after a comma are thousands.
_INTEGER = re.compile(r"0*(\d+)(?:\.0+|,00?)?")
# R writes the number 100000 as 1e+05.
_EXPONENT_FORM = re.compile(r"([1-9])e\+(0[5-9]|1[0-4])")
# Java writes the double 12345678 as 1.2345678E7.
_JAVA_FORM = re.compile(r"([1-9])\.([0-9]+)E([7-9]|1[0-4])")
_VERSION_3_INTEGER = re.compile(r"0*(\d+)(?:\.0)?")
_URL_HOST = re.compile(r"https?://([^/]+?)(?::80|:443)?/")
_BASE_PATH = re.compile(r"\w+://[^/]+(.*?)/+(?:Patient|DocumentReference)/[^/]+(?:/_history/.*)?")
INTEGER_BYTE_COUNTS = (2, 4, 8)
_MAX_ZERO_COUNT = 18
_ZEROS = ["0" * count for count in range(1, _MAX_ZERO_COUNT + 1)]


class Identifier(str):
    """A normalized identifier. Format version 3 read it as `prefix` and `earlier_text`."""

    prefix = earlier_text = ""
    is_binary = False


def normalize_identifier(identifier: str, folds_case: bool = False) -> bytes:
    """Remove what differs between exports: padding, zeros around a number and a FHIR prefix."""
    text = _normalize_text(identifier)
    return (text.casefold() if folds_case else text).encode(errors="surrogatepass")


def parse_url_host(url: str) -> str | None:
    """Return it in lower case and without a default port, or None for a relative `url`."""
    match = _URL_HOST.match(url.lower())
    return match[1] if match else None


def parse_server_base(url: str) -> str | None:
    """Return the host of a resource's `url`, and any path before its type, in lower case."""
    host, match = parse_url_host(url), _BASE_PATH.fullmatch(url)
    return host and host + (match[1].lower() if match else "")


def may_be_integer(value: bytes) -> bool:
    """Whether `value` has the length and trailing NUL bytes of a small little-endian integer."""
    return len(value) in INTEGER_BYTE_COUNTS and len(value.rstrip(b"\0")) < min(4, len(value))


def decode_identifier(value: bytes, is_padded_text: bool = False) -> str:
    """A binary column holds text without a declared type, or bytes such as those of a UUID."""
    text = value.decode(errors="surrogateescape")
    if is_padded_text or not may_be_integer(value):
        text = text.rstrip("\0") or text
    if not text.isprintable():
        return value.hex()
    identifier = Identifier(_normalize_text(text))
    identifier.earlier_text, identifier.is_binary = value.hex(), True
    return identifier


def add_prefix(prefix: str, note_id: str) -> str:
    if not prefix:
        return note_id
    # Without a separator, the prefix 1 and the identifier 23 would be another system's 123.
    separator = ":" if prefix[-1].isdigit() else ""
    identifier = Identifier(_normalize_text(prefix + separator + _normalize_text(note_id)))
    identifier.prefix, identifier.earlier_text = prefix, getattr(note_id, "earlier_text", note_id)
    identifier.is_binary = getattr(note_id, "is_binary", False)
    return identifier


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
        if (value := _normalize_text(text)).isdigit():
            texts += [value, f"{value}.0", *(zeros + value for zeros in _ZEROS if prefix)]
            exponent_forms = (
                f"{value[0]}e+{len(value) - 1:02}",
                f"{value[0]}.{value[1:].rstrip('0') or 0}E{len(value) - 1}",
            )
            texts += [form for form in exponent_forms if _normalize_text(form) == value]
            # Further zeros do not change how it is normalized.
            decimal = _normalize_text(f"{prefix}{value}.00", _VERSION_3_INTEGER)
            forms = {decimal, *(decimal + zeros for zeros in _ZEROS[:-2])}
    forms |= {_normalize_text(prefix + text, _VERSION_3_INTEGER) for text in texts}
    return [Identifier(form) for form in sorted(forms - {_normalize_text(identifier)})]


def may_be_other_identifier(earlier_form: str) -> bool:
    """The bytes of `12` were stored as 3132, which a site may use as a number too."""
    return earlier_form.isdigit() and len(earlier_form) < 10


def _normalize_text(text: str, integer_pattern: re.Pattern[str] = _INTEGER) -> str:
    if isinstance(text, Identifier):
        return text
    text = unicodedata.normalize("NFKC", text).strip()
    if match := _FHIR_PATIENT_REFERENCE.fullmatch(text):
        text = match[1] or match[2]
    if integer_pattern is _INTEGER and (match := _EXPONENT_FORM.fullmatch(text)):
        return match[1] + "0" * int(match[2])
    match = _JAVA_FORM.fullmatch(text) if integer_pattern is _INTEGER else None
    if match and len(match[2]) <= int(match[3]):
        return match[1] + match[2].ljust(int(match[3]), "0")
    return match[1] if (match := integer_pattern.fullmatch(text)) else text
