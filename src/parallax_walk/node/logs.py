"""Structured logs: one JSON object per line on standard error."""

import logging
import traceback

import msgspec


class JsonFormatter(logging.Formatter):
    def __init__(self, site_id: str) -> None:
        super().__init__()
        self._site_id = site_id

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": record.created,
            "level": record.levelname.lower(),
            "event": record.getMessage(),
            "site": self._site_id,
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            line["traceback"] = "".join(traceback.format_exception(*record.exc_info))
        return msgspec.json.encode(line, enc_hook=str).decode()


def configure_logging(site_id: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(site_id))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
