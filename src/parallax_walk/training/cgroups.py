"""The memory limits of a container or a systemd unit, which psutil does not report."""

import contextlib
from pathlib import Path

# By the controller field of /proc/self/cgroup, which is empty in version 2: the file with the
# limit, and the entries of memory.stat that the kernel cannot reclaim.
_MEMORY_FILES = {
    "": ("memory.max", ("anon", "shmem")),
    "memory": ("memory.limit_in_bytes", ("total_rss", "total_shmem")),
}


def list_cgroup_free_sizes(root: Path = Path("/")) -> list[int]:
    """Return the bytes left under the limit of this process's cgroup and of each ancestor."""
    sizes = []
    with contextlib.suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controller, name = line.split(":", 2)
            if controller in _MEMORY_FILES:
                path, mount = Path(name.lstrip("/")), root / "sys/fs/cgroup" / controller
                for ancestor in (path, *path.parents):
                    # A container sees no ancestor of its cgroup, and "max" means no limit.
                    with contextlib.suppress(OSError, ValueError):
                        sizes.append(_read_free_size(mount / ancestor, *_MEMORY_FILES[controller]))
    return sizes


def _read_free_size(directory: Path, limit_name: str, usage_keys: tuple[str, ...]) -> int:
    limit = int((directory / limit_name).read_text())
    usage = dict(line.split() for line in (directory / "memory.stat").read_text().splitlines())
    return max(0, limit - sum(int(usage.get(key, 0)) for key in usage_keys))
