# Replacing unsuitable pinned texts lost the baseline

An independent test of versions pinned texts on which the model was worse than the base model, and then better texts. A version
with a loss of 3.31 was served as `best`, beside one of 0.95.

The first texts made step 0 the baseline and `best`, and only a return to the earlier source undid that. Now every change of the
source restores the published version as the baseline and the last best version as a candidate. If the new texts are unsuitable
too, the next verdict drops both again.

Test: `test_replacing_unsuitable_texts_restores_the_best_version_and_its_limit` in `tests/evaluation/test_loss_sources.py`.
