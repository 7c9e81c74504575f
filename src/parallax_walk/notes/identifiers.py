"""Normalizes the identifiers of patients and notes."""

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
INTEGER_BYTE_COUNTS = (2, 4, 8)


class Identifier(str):
    """A normalized identifier. Format version 3 read it as `prefix` and `earlier_text`."""

    prefix = earlier_text = ""
    is_binary = False


def normalize_identifier(identifier: str, folds_case: bool = False) -> bytes:
    """Remove what differs between exports: padding, zeros around a number and a FHIR prefix."""
    text = normalize_text(identifier)
    return (text.casefold() if folds_case else text).encode(errors="surrogatepass")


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
    identifier = Identifier(normalize_text(text))
    identifier.earlier_text, identifier.is_binary = value.hex(), True
    return identifier


def add_prefix(prefix: str, note_id: str) -> str:
    if not prefix:
        return note_id
    # Without a separator, the prefix 1 and the identifier 23 would be another system's 123.
    separator = ":" if prefix[-1].isdigit() else ""
    identifier = Identifier(normalize_text(prefix + separator + normalize_text(note_id)))
    identifier.prefix, identifier.earlier_text = prefix, getattr(note_id, "earlier_text", note_id)
    identifier.is_binary = getattr(note_id, "is_binary", False)
    return identifier


def normalize_text(text: str, integer_pattern: re.Pattern[str] = _INTEGER) -> str:
    if isinstance(text, Identifier):
        return text
    if text.isascii() and text.isalnum():
        return text.lstrip("0") or "0" if text.isdigit() else text
    text = unicodedata.normalize("NFKC", text).strip()
    if match := _FHIR_PATIENT_REFERENCE.fullmatch(text):
        text = match[1] or match[2]
    if integer_pattern is _INTEGER and (match := _EXPONENT_FORM.fullmatch(text)):
        return match[1] + "0" * int(match[2])
    match = _JAVA_FORM.fullmatch(text) if integer_pattern is _INTEGER else None
    if match and len(match[2]) <= int(match[3]):
        return match[1] + match[2].ljust(int(match[3]), "0")
    return match[1] if (match := integer_pattern.fullmatch(text)) else text
