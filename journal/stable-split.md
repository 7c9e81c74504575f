# A stable split, patients as units, and removal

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
