# A step showed that an import had changed a note

**Found.** An independent review of the privacy fixes: the manual had added the time of a change to the
public values.

**Cause.** Steps got full-width rows when the note counts changed, which one patient's notes can decide.
An early visit was dropped only if an import had retracted a note.

**Fix.** Every `data prepare` and `data remove` stores a random id, whatever it changed, and the step
reacts to that id. Any such command drops a waiting early visit. Two data sets that differ in one
unit's notes therefore give the same shapes under the same commands, and the exception is gone from the manual.
That a command ran still shows, as in 0.4.0, where it made a prepared step read its sample again.
The moment at which a command's writes become visible still depends on its work.

**Cost.** An import that changes nothing also gives full-width rows until the next survey.

**Test.** `test_step_does_not_show_whether_an_import_changed_a_note` and `tests/node/test_removal_monitor.py`.
