"""The memory limits of a container or a systemd unit, which psutil does not report."""

import contextlib
from itertools import product
from pathlib import Path

# By the controller field of /proc/self/cgroup, which is empty in version 2: the files with a
# limit, and the entries of memory.stat that the kernel cannot reclaim. Above memory.high, the
# kernel throttles a process until it barely runs.
_MEMORY_FILES = {
    "": (("memory.max", "memory.high"), ("anon", "shmem")),
    "memory": (("memory.limit_in_bytes",), ("total_rss", "total_shmem")),
}


def list_cgroup_free_sizes(root: Path = Path("/")) -> list[int]:
    """Return the bytes left under each limit of this process's cgroup and of each ancestor."""
    sizes = []
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controller, name = line.split(":", 2)
            if controller in _MEMORY_FILES:
                path, mount = Path(name.lstrip("/")), root / "sys/fs/cgroup" / controller
                limit_names, usage_keys = _MEMORY_FILES[controller]
                for ancestor, limit_name in product((path, *path.parents), limit_names):
                    # A container sees no ancestor of its cgroup, and "max" means no limit.
                    with contextlib.suppress(OSError, ValueError):
                        sizes.append(_read_free_size(mount / ancestor, limit_name, usage_keys))
    return sizes


def _read_free_size(directory: Path, limit_name: str, usage_keys: tuple[str, ...]) -> int:
    limit = int((directory / limit_name).read_text())
    usage = dict(line.split() for line in (directory / "memory.stat").read_text().splitlines())
    return max(0, limit - sum(int(usage.get(key, 0)) for key in usage_keys))
