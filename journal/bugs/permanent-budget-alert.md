# The budget alert fired permanently in a long walk

**Found.** A comparison of the manual with the alert rules.

**Cause.** Reports are paced so that over 90% of the held-out budget can be spent after 30 days.

**Fix.** The held-out share alerts for one day when it passes 90%, and permanently from 100%. The training
share alerts as before.

**Test.** The suite checks only the rules' metric names.
