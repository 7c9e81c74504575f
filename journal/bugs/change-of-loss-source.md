# A change of the loss source corrupted the verdict

Independent tests of versions and of clients found four faults after `pin-texts`. A reading of the source gave the rest.

| Seen | Cause | Now |
|---|---|---|
| After pinning and clearing, a version of 3.34 was `best` beside one of 0.85 | A baseline that was worse than the base model on the pinned texts was forgotten | The review keeps the best version of two earlier sources |
| After a rollback the true best was replaced and deleted | No comparable loss counted as a worse one | Evaluators score `best` too, until it is ranked under the new source |
| A held-out loss of 1.10 was published for a pinned one of 6.24 | A record was built between the manifest's arrival and the next poll | Reports are checked against the manifest when they are used |
| `curve` joined two sources | No filter | It has the current source only |
| A version above the base model's limit could pass | That limit was tested only in a source's first verdict | It is tested until the baseline is from this source |
| Losses of two sequence lengths were compared | The source had no length | It has. Losses of 0.4.0 have none, and are [hidden after a change](losses-of-another-window-length.md) |
| Noise chose `best` between two private imports | Both gains over the base model were clipped | Their losses decide |
| A site stayed an outlier after a rollback, so damage to it passed | The outlier belonged to the review | Each version records its own |
| A tiny site's private report was rejected as invalid | Division by a noisy share | Its numbers are bounded after the noise |

Restoring the earlier baseline together with its source was rejected: after weeks under pinned texts it would admit far worse
versions than the current one. Both are scored, and the better one sets the limit.

Cost: up to two more retained files, appended fields in records, and a third forward pass while `best` is unranked. That is one
measurement, or after a rollback every one until `best` is overtaken. Such a private report costs about 1.6 times as much. Pinned
losses of 0.4.0 are no longer shown, because they [covered one window](pinned-loss-of-one-window.md).

Tests: `tests/evaluation/test_loss_sources.py`, `test_reports_do_not_decide_after_their_loss_source_has_changed` and
`test_report_of_the_smallest_site_is_valid_under_any_noise`.
