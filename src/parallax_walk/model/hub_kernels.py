"""Keeps libraries from downloading and running compiled kernels that no manifest pins."""

import functools
import importlib
import logging
import os
import sys


@functools.cache
def disable_hub_kernels() -> None:
    """Call this before a model's class is imported. It hides the package `kernels` for good.

    Some models' imports, and bitsandbytes, ignore USE_HUB_KERNELS if they can import that package.
    """
    os.environ["USE_HUB_KERNELS"] = "0"
    # This module fails to import if the package vanishes after transformers has found it.
    importlib.import_module("transformers.integrations.hub_kernels")
    sys.modules["kernels"] = None  # type: ignore[assignment]
    # bitsandbytes warns that it uses its own kernels.
    logging.getLogger("bitsandbytes.backends.cpu.ops").setLevel(logging.ERROR)
