# A stable split, patients as units, and removal

This entry describes store version 2. [note-identity.md](note-identity.md) replaces its indices, its
erasing and where withdrawals are kept.

## Problem

Training and evaluation have separate privacy budgets, which is sound only while no unit is ever in
both splits. Store version 1 assigned the split by count. Preparing 20,000 notes again without the
first one moved 800 notes to the other split, and a fresh directory was the documented way to remove
a note. The unit was one note, so a patient with many notes had no useful bound.

## Where the split's key lives

Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| A random key in the store | A fresh directory gets a new key, and with it a new split |
| A key beside the privacy budget | `data prepare` does not read `node.toml`, and two files must then commit together |
| The site's signing key | It is rotated |
| A constant key for the split, a random key for stored digests (chosen) | The split needs no state. It need not be secret: only the sample of a step must be |

The same experiment now moves 0 notes. The side of a stored digest tells less than one bit about its
identifier. The random key is a file of its own, so a copy of the database does not allow trying all
record numbers against it.

Some state cannot be derived: the sides that version 1 chose, and withdrawals. A new directory copies
them from the one it replaces. Taking the newest sibling directory was rejected, because on a machine
with several sites one site would inherit another's withdrawals. The rule is the directory in the
neighboring `node.toml`, else the only sibling, else a notice that names `--previous`. A second site
in the same parent directory still matches that rule; the report says so, and `--no-previous` stops it.

## The held-out share

A share that depends on the site's size would move units whenever the size crosses a threshold. It is
therefore a constant, 10% instead of 2%: a site of 500 patients holds out 50 on average instead of 10.
Every site trains on 8% fewer units. The effect of that on the loss was not measured.

## Stored notes that get a patient

No note may change sides and a patient must be on one side, so a patient with notes on both must lose
some. Those notes are withheld: kept in the file, to recognize them, and read by neither split.
Sending every such patient to training would empty the held-out split, and sending them all to the
held-out split would discard most training notes of a site with long histories. A patient takes the
side of their notes if those agree, and otherwise the side of their digest. On a version 1 store of
20,000 notes, 400 of them held out, with patients assigned at random:

| Notes per patient | Withheld notes | Held-out patients | Notes that changed sides |
|---|---|---|---|
| 1 | 0 | 400 | 0 |
| 10 | 708 | 39 | 0 |
| 100 | 1,832 | 15 | 0 |

That rule was wrong for small sites: five upgraded sites kept 0 to 12 of their 15 to 98 held-out notes.
Nearly every patient with a held-out note also has training notes, so only a tenth of them stayed.
Now those patients are held out until the split has its share of all patients, or up to 2.5 times that
to reach 32. Still no note changes sides. With 2% held out and patients assigned at random:

| Notes | Patients | Held-out patients, before | Now | Training notes, before | Now |
|---|---|---|---|---|---|
| 750 | 75 | 1 | 13 | 725 | 610 |
| 2,000 | 200 | 2 | 32 | 1,942 | 1,637 |
| 4,900 | 490 | 7 | 49 | 4,742 | 4,290 |
| 4,900 | 100 | 4 | 25 | 4,619 | 3,559 |

A store that 0.3.0 has already linked is not repaired: its patients have been trained on as units, so
holding them out would charge them to both budgets. `doctor` reports a split of fewer than 32 units.

Duplicates are found per patient. With one digest per text, as before, the presence of one patient's
"No show" would decide whether another patient has that note.

## Indices

A unit must be found in constant time, and removal leaves holes. Moving the last row into each hole
needs three consistent updates per note. Instead, two narrow tables per split are rebuilt after every
change, which took 0.27 s for 200,000 notes. Their order is that of the first import, so a converted
store replays its old visits. Readers open version 1 unchanged, so a node's start never waits for a
conversion.

## Erasing

`secure_delete` zeroes freed cells, but we found no promise that it covers copies left by moving cells
between pages. `data remove` therefore runs `VACUUM` and truncates the write-ahead log. That waits for
readers, so a worker holds its snapshot for a visit only.
