"""Checks a finished text against its JSON schema, which the grammar only approximates."""

import functools
import json
from decimal import Decimal
from typing import Any

import jsonschema_rs

from parallax_walk.errors import ConfigurationError

_SCHEMA_URI = "urn:parallax:schema"


def _create_unchecked_validator(schema: Any, **options: Any) -> Any:
    """A referenced schema is not checked against its draft, so it may have a null description."""
    registry = jsonschema_rs.Registry([(_SCHEMA_URI, schema)], retriever=options["retriever"])
    return jsonschema_rs.validator_for({"$ref": _SCHEMA_URI}, registry=registry, **options)


# llguidance also reads the forms of earlier drafts in a schema that names none.
_VALIDATOR_FACTORIES: tuple[Any, ...] = (
    jsonschema_rs.validator_for,
    jsonschema_rs.Draft202012Validator,
    jsonschema_rs.Draft201909Validator,
    jsonschema_rs.Draft4Validator,
    _create_unchecked_validator,
)


class _RepeatedKeyError(Exception):
    pass


@functools.lru_cache(maxsize=16)
def create_validator(schema: str) -> Any:
    """Raise ValueError unless some draft gives `schema` a meaning."""
    parsed, errors = json.loads(schema, parse_float=Decimal), []
    for create in _VALIDATOR_FACTORIES:
        try:
            return create(
                parsed,
                validate_formats=True,
                # The default reads files and URLs that the schema names.
                retriever=_refuse_retrieval,
                # This engine takes linear time.
                pattern_options=jsonschema_rs.RegexOptions(),
            )
        except (ValueError, jsonschema_rs.ReferencingError) as error:
            errors.append(error)
    raise ValueError(str(errors[0]))


def check_text(validator: Any, text: str) -> None:
    """Raise ConfigurationError, which quotes no text, unless `text` satisfies the schema."""
    try:
        validator.validate(json.loads(text, parse_float=Decimal, object_pairs_hook=_create_object))
    except jsonschema_rs.ValidationError as error:
        cause = f"violates #/{'/'.join(map(str, error.schema_path))[:200]} of the schema"
    except _RepeatedKeyError:
        cause = "repeats a key of an object"
    except (ValueError, ArithmeticError, RecursionError):
        cause = "has a string, a number or a depth that cannot be validated"
    else:
        return
    raise ConfigurationError(
        f"the model's answer {cause}, which response_format could not prevent; "
        "change the prompt, the seed or the schema"
    )


def _refuse_retrieval(uri: str) -> None:
    raise ValueError("a $ref to another document is not supported")


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(value := dict(pairs)) < len(pairs):
        raise _RepeatedKeyError
    return value
