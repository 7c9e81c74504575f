"""The memory that a worker's device has free."""

import psutil
import torch

from parallax_walk.model.cgroups import list_cgroup_free_sizes


def release_cached_memory(device: torch.device) -> None:
    """Return to the GPU what torch has cached, so that the site's other worker can use it."""
    if device.type == "cuda":
        torch.cuda.empty_cache()


def get_free_size(device: torch.device) -> int:
    if device.type != "cuda":
        return min([psutil.virtual_memory().available, *list_cgroup_free_sizes()])
    cached_size = torch.cuda.memory_reserved(device) - torch.cuda.memory_allocated(device)
    return torch.cuda.mem_get_info(device)[0] + cached_size
