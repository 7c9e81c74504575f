"""Checks that every stall has a reason, and that no reason is given while the walk advances."""

from collections import defaultdict

from benchmarks.faults.promises.history import History

MAX_UNEXPLAINED_STALL_S = 20.0
# Samples are about a second apart.
FALSE_PAUSE_SAMPLE_COUNT = 5
ALARM_CAUSES = ("fork", "manifest_conflict", "unknown")


def check_statuses(history: History) -> dict[str, float]:
    check, by_site = history.check_condition, defaultdict(list)
    for sample in history.statuses:
        by_site[sample.site_id].append(sample)
        is_explained = sample.pause_reason or sample.commit_age_s <= MAX_UNEXPLAINED_STALL_S
        check(is_explained or sample.storage_error, "stall without a reason", str(sample))
        check(sample.pause_cause not in ALARM_CAUSES, "alarm", str(sample))
    for samples in by_site.values():
        for index in range(len(samples) - FALSE_PAUSE_SAMPLE_COUNT + 1):
            window = samples[index : index + FALSE_PAUSE_SAMPLE_COUNT]
            causes = {sample.pause_cause for sample in window}
            is_advancing = len({sample.step for sample in window}) == len(window)
            is_paused = len(causes) == 1 and not causes & {None, "removed"}
            check(not (is_paused and is_advancing), "false pause reason", str(window))
    return {"status_count": len(history.statuses)}
