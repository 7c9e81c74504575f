# The first visit erased an imported adapter

**Found by** an independent test of imports. An adapter from stock PEFT lost 83% of its gain at the
first visit after `parallax import`.

**Cause.** An update moved its parent to the grid that follows the learning rate, by rounding. Most of
the adapter's factor B was below half a step of that grid, and became zero. A warmup, a raised rate and
each level of a plain decay rounded learned weights in the same way, and a private visit with a tiny
rate clamped them to int32.

**Fix.** `adapter/grid.py` keeps the parent's grid, or divides it, until an integer multiple of it is
within 5% of the step that the settings ask for. That multiple, `delta_scale`, travels in the update's
header, so the deltas stay as small as before. Only a new adapter, whose factor B is zero, is still
rounded. A late update under lookahead moves to any finer grid of its parent. A grid that cannot hold
the weights fails the visit before its step is charged. On a fine grid no weight may be a single step, from
which an import reads the grid, so `base_model.json` then states `grid_step`.

**Rejected.** Multiplying the deltas before they are encoded needs no new field, but takes them out
of the codec's small digits. Dividing the requested step instead of the parent's grid rounds the parent
once at each change.

**Cost.** None under the defaults without an import, whose grids only ever halve. After an import, a
warmup or a lower rate, the weights stay on the finer grid, so versions and full transfers take up to
4 bytes a weight. The header of an encoded update has a new optional last field; streams without it
are unchanged. A ledger of 0.4.0 whose rate changed replays only with 0.4.0.

**Side effect.** A huge rate used to round the whole model to zero, which paused the walk as severe
damage, and a cluster test relied on that. Such a rate now lets the weights diverge until every visit fails,
possibly after one held version. The status then names the step to return to, and the test damages the model with one visit.

**Test.** `tests/training/test_update_grid.py`.
