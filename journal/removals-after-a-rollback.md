# The neighbors remember that a removal ran

## Problem

A restored image of the machine brings back a removed patient, with every inode and time intact. No local file can show that, and the node trained on the patient again.
An earlier attempt stopped there, because the other members must not learn of a removal. That was too strict: they must not learn whether a *note* was removed.
That the command ran was always visible, since it drops an early visit whether or not it matches.

## Options

| Option | Result |
|---|---|
| A copy of the list beside `notes.privacy_budget_copies` | Not built. The setting is off by default |
| Ask for `--confirm-restore` whenever the members show that the budget file went back | Not built. Every restored site would wait for an operator, although most have lost no removal |
| The command's time in the site's reservation | Not built. It would have a quorum, but 0.6.0 drops the field when it batches entries, so no request would be confirmed. And it needs privacy |
| **The command's time at the direct neighbors** | Chosen. It is on 4 to 12 disks of other hospitals, needs no quorum, and 0.6.0 ignores the message |

Each `data remove` adds an entry with a unique time to the site's list, so the time travels with the withdrawals through every copy, move and new directory.
The node announces the newest time within a second. A neighbor stores it, and sends it back first on each new link. The node appends it to a file beside the list,
and the trainer and the evaluator refuse notes whose list lacks such a time, until a `--confirm-restore`.

- The first version kept only the newest reported time. A new removal after the rollback then replaced the lost one at the neighbors, and the refusal ended at the next restart.
- A count of commands has the same fault, so each time is looked up, not compared.

## Cost

A node reads two small files a second. Without a removal it sends nothing. A site that is rebuilt without its list now needs `--confirm-restore`, which is right: its import has readmitted the patients.

## What stays

A removal since which the node has not been connected to a neighbor of this release is on no other disk, so nothing can show its loss.
Every file of the site then equals that of a site at which the command never ran. The same holds if the command ran in another container while the node was stopped,
and the site's directory is restored: the only files that it wrote are the restored ones and those of the container. Only asking at every start, or at every restore, would cover these.
The command cannot tell the neighbors itself, since the links are the node's, and a removal has to work while the node is stopped.
The node waits for no particular neighbor, so one that was down during the removal and is the first to reconnect lets it train until another has answered.
