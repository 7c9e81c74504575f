# A restore that skipped the unchanged store lost a removal

- Found by: An independent test of upgrades, as the open case of `marker-vouched-for-a-restore.md`. The second symptom showed while its test was extended.
- Symptom: A patient was removed in a second notes directory while the node was stopped. After a restore that included the home and skipped unchanged files, the node trained on the patient. And once such a restore was noticed, any further removal ended the refusal without `--confirm-restore`.
- Cause: An intact store vouched for itself, although the removal had never reached it. The marker stayed valid through a command that recorded the restore, and the new removal replaced the signal that had contradicted it.
- Fix: The store does not vouch if no list or copy is intact, one of them is backdated, and so is a notes directory beside it. Recording a restore invalidates the marker.
- A regression: The first rule also counted files that were backdated before the last command. An independent test then got a refusal after `chmod -R` and one ordinary night, and exit status 1 from `--confirm-restore`. Only changes after the store's marker count now.
- Cost: A site that keeps a copy of its notes beside them, and restores only its lists and its home, is asked for `--confirm-restore`.
- Open: If the restore deletes the second directory, or that is elsewhere, the files equal those of a site whose notes are on a volume that was not restored.
- Test: `test_restore_after_a_removal_in_another_directory_is_noticed` in `tests/notes/test_site_restores.py`, and the expected failure below it.
