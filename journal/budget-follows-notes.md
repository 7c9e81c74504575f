# The budget follows the notes

## Problem

The budget file is beside `node.toml`, and a second task is a second consortium with its own `node.toml`. Two consortia on one
notes directory spent 99% and 69% of epsilon 8, and `doctor` passed. A site that was restored and then enrolled anew also
started from its backup's total, because the members that knew better belong to the old consortium.

## Options

| Option | Why not |
|---|---|
| Move the budget file into the notes directory | The file also has one consortium's data position, runs and declarations. Two nodes would each take the other's charges for a restore, and announce them to their own members. A restore of the notes alone would roll the budget back |
| Bind the directory to one budget file, and refuse all others | Safe, but a hospital could never run a second task with what the first has left |
| A registry per user, keyed by the notes' digest key | It misses a second node under another user or in a container, which is the usual way to run two |
| **One total per enrolment in the notes directory** | Chosen. It needs only one number per split and order from the budget file, whatever that file's format |

## What the chosen design had to solve

**Copies.** A copy has a snapshot of the entries, and both sides would spend the rest. The file therefore names its primary
directory, and a copy uses that directory's lock and file while it can. `data prepare` writes the empty file, so this also holds
for a copy made before the first use.

**Outdated entries.** Without the original, a move, a copy and a restore give the same bytes. The lock file holds the inode and ctime of
the spending file, which none of them reproduces, and on a mismatch all entries are unconfirmed. An enrolment never waits for its
own entry, because its consortium already restores that spending. So a site with one task notices nothing, and only a second use fails closed.

- The first idea was the identity of the lock file alone. `rsync` restores in place and skips an unchanged lock file, so that missed it.
- The identity is known only after the rename, so a crash in between looked like a restore. The lock file now names itself during the write.
- A disk image keeps inodes and ctimes, but changes the boot id. Requiring the current boot id at every charge would stop a second task at the
  first reboot after the first task had finished, so it was at first required only when an enrolment appears. An independent test then restored
  an image under two enrolments and started one: together they released 140% of the budget. Every charge now requires the current boot and mount.
  A finished task costs one declaration.

**The same budget file in a new consortium.** Its total includes the old enrolment's, so the sum would count it twice. Matching entries by
the file's path fails for two containers with equal paths. The copy beside the budget file names the enrolment that last used it, and that entry
keeps only what the file has lost since.

**Pacing.** The first version shared only the costs. On real nodes the second task then stayed within the limit, but spread the last 1% over
all its planned visits, which were nearly pure noise. The entries therefore also count visits, as one budget file does across consortia.

**Different limits.** A Rényi cost bounds lower orders only. The node stores its costs at all orders up to 16, which covers every epsilon from 2 at the
default delta. A worker's charge stores only the orders in use, to keep its cost low.

## What cannot be detected

Two imports of one export into unrelated directories, for two nodes, share no file. They are indistinguishable from two hospitals, and
a shared identifier of patients would itself be a leak. The same holds for a copy on another machine that predates every entry. The manual lists these cases.

They were examined again in the round on bugs. In each, the second node's disk, its machine and its members can be bit for bit those of a
history in which it is the only user of the notes, and must train:

| Case | The history that looks the same |
|---|---|
| An import into an unrelated directory | The first import never happened. `data prepare` already takes the site's store, or one beside the output, as the predecessor. A registry of the machine would miss a container or another machine, and would need identifiers that are comparable without the directory's key |
| A first start on an earlier copy | The original was never used |
| A directory left behind after a move | A new enrolment there waits for the moved node, which never names it. It spends only after a declaration that this node has ended, which is the false handover below |
| A consortium last run under 0.5.0 | That release wrote nothing into the notes, so the consortium never existed |
| An old image after a handover | See "What has no fix" below |

`test_unrelated_imports_of_one_export_share_the_budget` is marked as an expected failure.

## An image from before the second enrolment

If such an image is restored and only the first enrolment runs again, the two can pass the budget together: 156% in one test.
That disk equals one on which the second task never existed, so this was at first a stated limit. The mistake was to look only at the
disk: the first enrolment also has its consortium, which can be told beforehand.

| Option | Why not |
|---|---|
| The first consortium's reservation sets a share aside, and the second spends only within it | Every visit of the second task would need a witness round in the first walk, and would stop whenever that one pauses |
| Ask the second consortium's members | The restored node has neither their addresses nor a certificate |
| **The first consortium's reservation names the second enrolment, once** | Chosen. A name is enough, because an enrolment that has not confirmed its entry since the boot already stops the others |

A new enrolment names all earlier ones from its first reservation on, and releases nothing until each of them has a witnessed reservation that names
it. A node that reads a name which its files lack adds an unconfirmed entry. It continues when that enrolment has run, or after a declaration.
This also covers a finished task whose entry is lost with the whole disk. Only the later enrolment waits: if both did, a second consortium that is slow to start would stop the first.

**What has no fix.** If the first node never reaches its members again after the second enrolment appears, then its restored disk and its members' state are
bit for bit those of a history without a second task. In that history it must train, so it trains in both. The only choice is whether the second task may
spend at all. It may not, until the operator declares that the first never runs again, and the manual has the site removed from that consortium, which enforces it.
If the declaration is false, each enrolment still stays within the limit by itself, so the excess is at most what the second one spent. A test holds that bound.
The same argument applies to a node whose first start is on an image from before any use.
