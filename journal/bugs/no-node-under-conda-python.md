# No node started under conda-forge's Python

**Found by** an independent pilot installation. `node` and `doctor` ended with an AttributeError.

**Cause.** That Python is built against old kernel headers, so it lacks `os.memfd_create`, `os.pidfd_open` and `signal.pidfd_send_signal`.

**Fix.** `syscalls.py` calls them through the C library, under every Python. The first rerun then failed on `socket.TCP_NOTSENT_LOWAT`, the only other name that a scan of the source under that Python finds missing.

The same test found by reading that the systemd unit mounted `/var/tmp/parallax-walk` only if it existed at the start, and so missed the first list of withdrawals there. The unit now creates it. No systemd was available to run that.

**Test.** `tests/workers/test_syscalls.py`.
