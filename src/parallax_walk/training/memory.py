"""Fits micro-batches to the site's free memory, with gradient checkpointing where they must."""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterator, Sequence

import psutil
import torch
from torch.utils.checkpoint import checkpoint
from transformers.modeling_layers import GradientCheckpointingLayer

from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import Batch
from parallax_walk.training.cgroups import list_cgroup_free_sizes

# The rest is left for temporaries, and for the site's inference worker on the same device.
_FREE_MEMORY_SHARE = 1 / 3
# Micro-batches smaller than this cost more time than a second forward pass does.
_MIN_TOKEN_COUNT = 512
_PROBE_WIDTH = 8


class MemoryFit:
    """`run_forward(tokens)` is the forward pass whose saved activations are to fit.

    A pass also needs `token_size` bytes per token and `row_size` per row that autograd does not
    save. No decision depends on the content of a batch.
    """

    def __init__(
        self,
        model: AdapterModel,
        run_forward: Callable[[torch.Tensor], object],
        token_size: int,
        row_size: int = 0,
    ) -> None:
        self._device = model.device
        self._row_size = row_size
        modules = model.module.modules()
        self._layers = [item for item in modules if isinstance(item, GradientCheckpointingLayer)]
        self._token_size = token_size + self._measure_token_size(run_forward)
        with self._checkpoint_layers():
            boundary_size = token_size + self._measure_token_size(run_forward)
        # The backward pass recomputes one layer at a time.
        depth = getattr(model.module.config.get_text_config(), "num_hidden_layers", 1)
        self._checkpointed_token_size = boundary_size + 2 * self._token_size // depth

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
        return self._row_size + width * token_size

    def _measure_token_size(self, run_forward: Callable[[torch.Tensor], object]) -> int:
        """Return the bytes that autograd saves per token. The difference excludes the weights."""
        storages: dict[int, torch.UntypedStorage] = {}

        def record_storage(tensor: torch.Tensor) -> None:
            storages[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage()

        sizes = []
        for row_count in (2, 4):
            tokens = torch.arange(_PROBE_WIDTH, device=self._device).repeat(row_count, 1)
            with torch.autograd.graph.saved_tensors_hooks(record_storage, torch.empty):
                run_forward(tokens)
            sizes.append(sum(storage.nbytes() for storage in storages.values()))
            storages.clear()
        return max(1, (sizes[1] - sizes[0]) // (2 * _PROBE_WIDTH))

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


def get_free_size(device: torch.device) -> int:
    if device.type != "cuda":
        return min([psutil.virtual_memory().available, *list_cgroup_free_sizes()])
    cached_size = torch.cuda.memory_reserved(device) - torch.cuda.memory_allocated(device)
    return torch.cuda.mem_get_info(device)[0] + cached_size
