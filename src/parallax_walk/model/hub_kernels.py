"""Keeps libraries from downloading and running compiled kernels that no manifest pins."""

import functools
import importlib.util
import logging
import os
import sys


@functools.cache
def disable_hub_kernels() -> None:
    """Call this before a model is built. PEFT imports bitsandbytes whenever it is installed."""
    os.environ["USE_HUB_KERNELS"] = "0"
    if importlib.util.find_spec("bitsandbytes") is None:
        return
    # bitsandbytes has no such setting. Its import tries a download if `kernels` can be imported,
    # and otherwise logs a warning and uses its own kernels.
    logging.getLogger("bitsandbytes.backends.cpu.ops").setLevel(logging.ERROR)
    kernels = sys.modules.get("kernels")
    sys.modules["kernels"] = None  # type: ignore[assignment]
    try:
        importlib.import_module("bitsandbytes")
    finally:
        del sys.modules["kernels"]
        if kernels is not None:
            sys.modules["kernels"] = kernels
