# A retracted text stayed after a `keep` answer, or returned with a full export

**Found by** an independent test of the importer, in 4 of 1,200 random histories whose generator was not kept. The project's own 900 seeds did not show it, because they never put
several new texts and an old log into one export. A generator that does, with a tenth of the dates in the future and a fifth missing, showed it in 24 of 400 histories. The first fixes were made on those.
Of 800 new histories 5 then still showed it, and a few hundred more gave 3. Five of these eight are fixed too.

| Symptom | Cause | Fix |
|---|---|---|
| A text with a future date stayed without a question | Its retraction was superseded by a row that the text then superseded. Doubt makes the order intransitive | The retraction stays open against each text whose version may be wrong |
| `keep` kept the retracted text | That text had already superseded its correction, by a future date or because the correction had no version | A text in doubt hides no new one. `keep` takes a text that follows each retraction or that it does not quote. Without one, the run is refused |
| An erased text returned with exit status 0 | A full export repeated its future date, which superseded the later true ones | A row with a future date that any run has discarded precedes every other text |
| A second undated retraction in a full export changed nothing | It equals the first, for which `keep` was stored | The note remembers how many such rows it has had |

**A wrong guess.** The first fix let `keep` prefer any text to one with a future date. That kept the retracted text whenever the correction was the misdated row.

**Cost.** Two new texts beside a retraction that nothing orders now need an export with only the latest. Exports with true versions ask nothing new.

**What stayed,** until `keep-relied-on-a-presumed-order.md`. A further retraction without a version, in an export that repeats the kept row and has no more such retractions than an earlier one, equals a repetition of that export.
That is two of the eight, and an expected failure. In the third, an unseen row with a future date arrived long after its retraction, beside a text without a version, and `keep` chose it.
On the final code, 1 of 400 further histories showed it: a stored retraction with a future date superseded a later one, which `keep` then ignored. That is an expected failure too.
Keeping both retractions as heads may fix it, and was not tried.
Without a retraction, a future date still supersedes a later amendment in the same export, and so does any version a row without one.

**Tests.** `tests/notes/test_kept_retractions.py`.
