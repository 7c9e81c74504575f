# The pool of staged diffs evicted those that were needed next

**Found by** a run of 2,000 real nodes at depth 384, in which the diffs that waited for the token took up to 108 MB against a limit of 83.

**Cause.** The limit ignored the depth, and a full pool evicted its oldest diff. Diffs are used in about the order of their arrival, so a pool that is slightly too small
loses nearly every diff just before its record, and the acceptor fetches it again.

**Fix.** The pool keeps the last three diffs for each visit of the depth, up to 1 GiB. At that size it evicts the newest, and so loses only the excess. Older diffs, such as those of dropped visits, go first as before.
A diff that a record already needs joins the logged ones at once.

**Test.** `tests/engine/test_diff_pool.py`.

**Cost.** At a great depth an acceptor can hold more diffs: 170 MB instead of 83 at depth 384 with the 16 MB adapter, if that many wait.
