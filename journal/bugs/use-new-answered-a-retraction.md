# `--conflicts use-new` also answered a retraction

**Found by** an independent test of the importer, as two regressions of [the change to `keep`](keep-relied-on-a-presumed-order.md). Both need a source without versions and overlapping exports.

1. A note was retracted, corrected with `keep`, amended, and retracted again. That night asked only about the amendment. After `use-new`, the retracted text stayed in training on all later nights.
   An answer covered every row that its run discarded, so the answer about two texts also covered the retraction. And the earlier `keep` covered a retraction that quoted a text which was then unknown.
2. One export repeated the stored text beside a wrong one, its retraction and a correction. No answer imported the correction, because the quoted text stayed a candidate whenever two others were left.

**Fix.** Without versions, only `--deleted-notes` answers a retraction, and no earlier answer covers one that quotes a new text. `keep` drops the quoted texts also if several others remain, and `--conflicts` then decides between those.

**Cost.** A retraction without a text still takes effect only with the next export that repeats it. As before that change, an overlapping export can erase an amendment with the earlier retraction's row.

**Tests.** The last three of `tests/notes/test_kept_retractions.py`.

The same test found that `keep` with `use-new` can keep the old text over an amendment that is inserted again, if its date is in the future. That is open.
So is a note's return to an earlier text after `keep`, which two of 187 random feeds without versions dropped silently, where the earlier rule asked. [`unseen-rows.md`](../unseen-rows.md) has the later fix of both.
