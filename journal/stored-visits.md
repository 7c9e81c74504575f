# A charged visit across a restart

## Problem

Under lookahead a site's result waits for the token, and was only in the node's memory. Each restart, so each upgrade and patch night, spent one visit's budget for nothing.
An [earlier review](bugs/pauses-and-settings-dropped-charged-visits.md) left that, because a mistake would release the gradient of a note that was erased while the node was down.

## What makes it safe

- **The budget.** A result is stored only after a witnessed reservation covers it. Sending it again, from any backup, is no new release.
  It may not have left the site yet, so it is dropped if a declaration or a restore has since put the total at the limit or above. An independent test found that the first version lacked this check.
- **At most one commit.** The token's data position decides, as for a result in memory. A resumed visit passes the same checks of its ancestor, settings and age.
- **Erasures.** A stopped node holds no lock, so no command waits for its result. The file therefore has a digest of the notes' state at the visit's start, and any difference drops the result.
  The digest has the database's write time, the size of its log, and the time of the newest removal. Every data command changes it, so the drop shows the other members nothing about a note.
- **Restored images.** The digest is compared only after the site has rejoined, when its neighbors have reported any removal that the disk has lost.
- **Consent.** The result waits for the budget files and passes the site's limits, as a new visit does.

## Options

| Option | Result |
|---|---|
| A value in the state database | An fsync of the whole diff in the queue of the votes, at every visit |
| A file in the runtime directory | No backup has it, so it needs no argument about restores. It does not outlive a reboot or a new container, which are the usual restarts |
| Drop the result only after an erasure | The drop would tell the members which imports retract notes |
| **A file in the state directory, with a checksum and without fsync** | Chosen. A power loss within the kernel's write delay loses the visit, as before |

Storing finished results alone would have missed most stops: in a running walk a site computes for most of the time between a visit's start and its turn.
So SIGTERM now waits for a running private early visit, and the site gives back its reservation only afterwards.

On four real nodes with visits of 4 s, a stop 0.5 s into a visit took 4.7 s instead of 1.2 s. The next process committed that result, and likewise after SIGKILL with a waiting result. After an import during the stop it dropped it.

## What is still dropped

A visit that is killed while it computes has no result. Without lookahead, a stopping holder [finishes its visit](bugs/stop-abandoned-the-holders-visit.md).
And a result is dropped if the walk makes twice the bound on the wait in updates during the stop. That takes seconds in a fast walk, and over an hour in a paced one.

An import that erases nothing is an expected failure in `tests/node/test_visit_file.py`.
It contradicts the test beside it, which requires the drop to be independent of the notes. [No fix can keep both](bugs/data-command-drops-a-stored-visit.md).
