"""The identity of a mounted file system, which ends before its device can be rolled back."""

import os
from pathlib import Path

SYSFS_PATH = Path("/sys")
MOUNT_TABLE_PATH = Path("/proc/self/mountinfo")


def get_mount_identity(directory: Path) -> list[int] | None:
    """Return None if the file system of `directory` can be rolled back while it is mounted.

    The kernel's mount ids differ in each start of a sandboxed service. The sysfs directory of ext4
    and XFS is created when the device is first mounted, under a new inode number. A Btrfs snapshot
    has its own `f_fsid`.
    """
    device = directory.stat().st_dev
    device_number = f"{os.major(device)}:{os.minor(device)}"
    for line in MOUNT_TABLE_PATH.read_bytes().splitlines():
        if line.split()[2] == device_number.encode() and b" - zfs " in line:
            return None
    device_name = os.path.basename(os.path.realpath(SYSFS_PATH / "dev/block" / device_number))
    paths = [SYSFS_PATH / "fs" / name / device_name for name in ("ext4", "xfs")]
    inodes = [path.stat().st_ino for path in paths if os.path.exists(path)]
    return [device, os.statvfs(directory).f_fsid, *inodes]
