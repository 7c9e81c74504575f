"""JSON responses, request input, and errors in the format of the OpenAI API."""

import asyncio
import logging
import re
from typing import Any

import msgspec
from aiohttp import web

from parallax_walk.errors import (
    ConfigurationError,
    ContextLengthError,
    ParallaxError,
    ReadRefusedError,
)

logger = logging.getLogger(__name__)

BODY_TIMEOUT_S = 30.0
RETRY_AFTER_S = 1
ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    429: "rate_limit_error",
    500: "server_error",
    503: "server_error",
}


def escape_surrogates(text: str) -> str:
    """A token's JSON can hold a lone surrogate, which has no encoding in UTF-8."""
    return text.encode(errors="backslashreplace").decode()


class ApiError(ParallaxError):
    """An error with its HTTP status, a stable `code` and the request parameter at fault."""

    def __init__(self, status: int, code: str, message: str, param: str | None = None) -> None:
        super().__init__(escape_surrogates(message))
        self.status = status
        self.code = code
        self.param = param

    def build_body(self) -> dict[str, Any]:
        error_type = ERROR_TYPES.get(self.status, "invalid_request_error")
        fields = {"message": str(self), "type": error_type, "param": self.param, "code": self.code}
        return {"error": fields}

    def build_response(self) -> web.Response:
        response = build_json_response(self.build_body(), self.status)
        if self.status in (429, 503):
            response.headers["Retry-After"] = str(RETRY_AFTER_S)
        elif self.status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response


def convert_exception(error: Exception) -> ApiError:
    """Map `error` to a response. An unexpected one is logged without its text, a possible leak."""
    match error:
        case ApiError():
            return error
        case ContextLengthError():
            return ApiError(400, "context_length_exceeded", str(error))
        case ConfigurationError():
            return ApiError(400, "invalid_request", str(error))
        case ReadRefusedError():
            return ApiError(503, "version_unavailable", str(error))
        case ParallaxError():
            return ApiError(503, "node_unavailable", str(error))
        case web.HTTPNotFound():
            message = "unknown endpoint; prompts go to /v1/completions or /v1/chat/completions"
            return ApiError(404, "not_found", message)
        case web.HTTPException():
            return ApiError(error.status, error.reason.lower().replace(" ", "_"), error.reason)
    traceback = error.__traceback__
    while traceback and traceback.tb_next:
        traceback = traceback.tb_next
    location = f"{traceback.tb_frame.f_code.co_filename}:{traceback.tb_lineno}" if traceback else ""
    name = type(error).__name__
    logger.error("api_request_failed", extra={"fields": {"error": name, "location": location}})
    return ApiError(500, "internal_error", f"the request failed with {name}; see the node's log")


def build_json_response(body: object, status: int = 200) -> web.Response:
    encoded = msgspec.json.encode(body)
    return web.Response(body=encoded, status=status, content_type="application/json")


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    body = bytearray()
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            while max(len(body), request.content_length or 0) <= max_bytes:
                chunk = await request.content.readany()
                if not chunk:
                    return bytes(body)
                body += chunk
    except TimeoutError:
        message = f"the request body did not arrive within {BODY_TIMEOUT_S:g} s"
        raise ApiError(408, "request_timeout", message) from None
    raise ApiError(413, "request_too_large", f"the request body exceeds {max_bytes} bytes")


def parse_natural_number(text: str, param: str) -> int:
    if not re.fullmatch("[0-9]{1,18}", text):
        message = f"{param} must be a non-negative integer of at most 18 digits"
        raise ApiError(400, "invalid_request", message, param)
    return int(text)
