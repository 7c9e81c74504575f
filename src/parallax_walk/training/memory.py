"""Fits micro-batches to the site's free memory, with gradient checkpointing where they must."""

import contextlib
import functools
import itertools
import math
from collections.abc import Callable, Iterator, Sequence

import torch
from torch.utils.checkpoint import checkpoint
from transformers.modeling_layers import GradientCheckpointingLayer

from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.device_memory import get_free_size
from parallax_walk.training.batches import Batch

# The rest is left for temporaries, and for the site's inference worker on the same device.
_FREE_MEMORY_SHARE = 1 / 3
# Micro-batches smaller than this cost more time than a second forward pass does.
_MIN_TOKEN_COUNT = 512
_PROBE_WIDTH = 8
# Evenly spaced multiples of the alignment to which attention kernels pad a mask.
_ATTENTION_PROBE_WIDTHS = (16, 32, 48)


class MemoryFit:
    """`run_forward(batch)` is the forward pass whose saved activations are to fit.

    A pass also needs `token_size` bytes per token and `row_size` per row that autograd does not
    save. Attention without a fused kernel, or with a mask, saves bytes for each pair of a row's
    tokens. No decision depends on the content of a batch.
    """

    def __init__(
        self,
        model: AdapterModel,
        run_forward: Callable[[Batch], object],
        token_size: int,
        row_size: int = 0,
    ) -> None:
        self._device = model.device
        self._row_size = row_size
        modules = model.module.modules()
        self._layers = [item for item in modules if isinstance(item, GradientCheckpointingLayer)]
        self._run_forward = run_forward
        self._token_size = token_size + self._measure_token_size()
        self._pair_size = 0.0
        if model.context_length >= _ATTENTION_PROBE_WIDTHS[-1]:
            self._pair_size = self._measure_pair_size(has_mask=False)
            # A row of several notes has a mask, and so has one beyond a sliding window.
            with contextlib.suppress(TypeError, ValueError):
                self._pair_size = max(self._pair_size, self._measure_pair_size(has_mask=True))
        with self._checkpoint_layers():
            boundary_size = token_size + self._measure_token_size()
        # The backward pass recomputes one layer at a time.
        depth = getattr(model.module.config.get_text_config(), "num_hidden_layers", 1)
        self._checkpointed_token_size = boundary_size + 2 * self._token_size // depth
        self._checkpointed_pair_size = 2 * self._pair_size / depth

    @contextlib.contextmanager
    def split_batches(
        self, batches: Sequence[Batch], max_token_count: int, is_replayed: bool = False
    ) -> Iterator[list[Batch]]:
        """Yield micro-batches, to be processed within the block.

        If `is_replayed`, the split depends on `max_token_count` alone, because it changes the
        order of sums. Checkpointing changes no result.
        """
        size = _FREE_MEMORY_SHARE * get_free_size(self._device)
        shapes = [batch.labels.shape for batch in batches]
        min_token_count = max_token_count if is_replayed else _MIN_TOKEN_COUNT
        is_checkpointed = any(
            min(rows, max(1, min_token_count // width)) * self._get_row_size(width, False) > size
            for rows, width in shapes
        )
        parts: list[Batch] = []
        for batch, (rows, width) in zip(batches, shapes, strict=True):
            max_rows = max_token_count // width
            if not is_replayed:
                max_rows = min(max_rows, int(size // self._get_row_size(width, is_checkpointed)))
            count = -(-rows // max(1, max_rows))
            length, remainder = divmod(rows, count)
            starts = [index * length + min(index, remainder) for index in range(count + 1)]
            parts += [batch.select_rows(slice(*pair)) for pair in itertools.pairwise(starts)]
        with self._checkpoint_layers() if is_checkpointed else contextlib.nullcontext():
            yield parts

    def _get_row_size(self, width: int, is_checkpointed: bool) -> int:
        token_size = self._checkpointed_token_size if is_checkpointed else self._token_size
        pair_size = self._checkpointed_pair_size if is_checkpointed else self._pair_size
        return self._row_size + width * token_size + math.ceil(width**2 * pair_size)

    def _measure_token_size(self) -> int:
        """Return the bytes that autograd saves per token. The difference excludes the weights."""
        small, large = (self._measure_saved_size(count, _PROBE_WIDTH) for count in (2, 4))
        return max(1, (large - small) // (2 * _PROBE_WIDTH))

    def _measure_pair_size(self, has_mask: bool) -> float:
        """Return the coefficient of the squared width, from the second difference of the sizes."""
        widths = _ATTENTION_PROBE_WIDTHS
        first, second, third = (self._measure_saved_size(1, width, has_mask) for width in widths)
        return max(0, first - 2 * second + third) / (2 * (widths[1] - widths[0]) ** 2)

    def _measure_saved_size(self, row_count: int, width: int, has_mask: bool = False) -> int:
        storages: dict[int, torch.UntypedStorage] = {}

        def record_storage(tensor: torch.Tensor) -> None:
            storages[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage()

        tokens = torch.arange(width, device=self._device).repeat(row_count, 1) % _PROBE_WIDTH
        with torch.autograd.graph.saved_tensors_hooks(record_storage, torch.empty):
            self._run_forward(Batch(tokens, tokens, 0, tokens if has_mask else None))
        size = sum(storage.nbytes() for storage in storages.values())
        storages.clear()
        return size

    @contextlib.contextmanager
    def _checkpoint_layers(self) -> Iterator[None]:
        # The switch of transformers acts only in training mode, which would enable dropout.
        for layer in self._layers:
            layer.forward = functools.partial(  # type: ignore[method-assign]
                checkpoint, layer.forward, use_reentrant=False, preserve_rng_state=False
            )
        try:
            yield
        finally:
            for layer in self._layers:
                del layer.forward
