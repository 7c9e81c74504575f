# A piped core dump could hold note text

- **Found by:** a review of the service file.
- **Symptom:** Not observed: it needs a host whose `kernel.core_pattern` is a pipe.
- **Cause:** For such a pattern Linux ignores `LimitCORE=0`, and leaves the decision to the crash
  reporter.
- **Fix:** Workers of a site with real notes, and `data`, `doctor`, `audit` and `consortium`, clear
  their dumpable flag.
- **Cost:** Only root can attach a debugger or profiler to them.
- **Test:** `tests/workers/test_core_dumps.py` reads the flag.
