# A learner behind a slow link stopped every change of acceptors

- **Found by** a simulation of a region behind one 20 Mb/s link, written to time its saves.
- **Symptom.** No term ended, and a slow acceptor elsewhere would not have been replaced. The learner's disk had no log.
- **Cause.** The spread over the regions chose the learner from the slow region. Authors send no diffs to a site whose declared links cannot carry them, so it never became current. Its successor came from the same region.
- **Fix.** A site is no candidate if its declared path is too slow for the diffs and slower than those of a quorum of acceptors. Its region then does not make the others count as crowded. The limits of two acceptors in a region and three in two regions still apply, and so does the choice after a failure.
- **Test.** `tests/engine/test_learner_choice.py`.
- **Cost.** With seven or more regions, a slow one can lose its acceptor. Every eighth holder reads each member's rate once.
