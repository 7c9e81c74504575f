# A failed length survey was charged at every visit

**Found.** An independent test of privacy: 12% of the budget for no update, with answers that did not fit
or a survey that outlasted the deadline.

**Cause.** Only a successful survey was stored, and its size ignored the deadline.

**Fix.** A survey is stored when it is charged, and again with its result. An interrupted one gives rows of
the full width. A negative one is kept, and takes the site off the route with its reason in the status. The
survey and the step's reading are fitted to the deadline, and a step that would be killed is not
charged. A first version matched a smaller survey's cost
at order 2, which gave it too little noise for higher orders; it now has at least the step's noise.

**Cost.** After [three failed surveys](corrected-notes-stayed-untrainable.md), the operator deletes the survey's file.

**Test.** The three survey tests after `test_survey_reports_an_unreadable_store` in
`tests/training/test_private_step.py`.
