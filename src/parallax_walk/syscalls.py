"""Linux system calls that `os` and `signal` lack if Python was built against old headers.

conda-forge's Python is such a build, whichever kernel and C library it runs on.
"""

import ctypes
import os

# Every architecture that torch supports has these numbers.
_SYS_PIDFD_SEND_SIGNAL, _SYS_PIDFD_OPEN = 424, 434
_MFD_CLOEXEC = 1
_libc = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new anonymous file, which no child process inherits."""
    return _check_result(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def open_process(process_id: int) -> int:
    """Return a descriptor that becomes readable when the process exits."""
    return _invoke_syscall(_SYS_PIDFD_OPEN, process_id, 0)


def signal_process(descriptor: int, signal_number: int) -> None:
    _invoke_syscall(_SYS_PIDFD_SEND_SIGNAL, descriptor, signal_number, 0, 0)


def _invoke_syscall(*arguments: int) -> int:
    return _check_result(_libc.syscall(*map(ctypes.c_long, arguments)))


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
