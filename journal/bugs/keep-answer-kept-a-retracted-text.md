# A retracted text stayed after a `keep` answer, or returned with a full export

**Found by** an independent test of the importer, in 4 of 1,200 random histories whose generator was not kept. The project's own 900 seeds did not show it, because they never put
several new texts and an old log into one export. A generator that does, with a tenth of the dates in the future and a fifth missing, showed it in 24 of 400 histories. After the fixes, which were made on those, it shows it in none.

| Symptom | Cause | Fix |
|---|---|---|
| A text with a future date stayed without a question | Its retraction was superseded by a row that the text then superseded. Doubt makes the order intransitive | The retraction stays open against each text whose version may be wrong |
| `keep` kept the retracted text | That text had already superseded its correction, by a future date or because the correction had no version | A text in doubt hides no new one. `keep` takes a text that follows each retraction or that it does not quote. Without one, the run is refused |
| An erased text returned with exit status 0 | A full export repeated its future date, which superseded the later true ones | A row with a future date that an answer has discarded precedes every other text |
| A second undated retraction in a full export changed nothing | It equals the first, for which `keep` was stored | The note remembers how many such rows it has had |

**A wrong guess.** The first fix let `keep` prefer any text to one with a future date. That kept the retracted text whenever the correction was the misdated row.

**Cost.** Two new texts beside a retraction that nothing orders now need an export with only the latest. Exports with true versions ask nothing new.

**What stays.** Without a retraction, a future date still supersedes a later amendment in the same export, and so does any version a row without one.

**Tests.** `tests/notes/test_kept_retractions.py`.
