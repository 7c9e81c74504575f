# Manifests of two histories

## Problem

In 0.2.0 a manifest replaced any manifest with a lower serial. Two copies of the authority directory
could each sign serial 2. Half of the sites then kept one and half the other, while `push` reported
full coverage and `audit` passed. A stale copy also undid later settings, privacy among them, as soon
as its serial overtook the running one.

## Options

| Option | Outcome |
|---|---|
| Name only the parent's hash | Rejected. Sites may skip serials, and a stale copy's second change skips exactly one. The check would need every intermediate manifest to travel too |
| Forbid skipping, and send each manifest in turn | Rejected. A site that was off for 50 changes would fetch 50 files of up to 16 MiB, and one lost file would strand it |
| List every ancestor as serial and 16-byte digest | Chosen. About 35 bytes per change, and any two manifests can be compared by themselves |
| Let the lower digest win a conflict | Rejected. It picks settings, and drops revocations, by chance |

The digest is computed over the signed text when it is decoded, so the manifests of 0.2.0 have one.
The first new signature lists everything in the authority's archive.

## Refusing or stopping

A conflicting manifest that an operator pushes is refused, and the walk goes on: it never took
effect, and stopping 600 sites for a mistake that was caught would cost availability for nothing. One
that arrives from a neighbor is in effect somewhere, so both sides stop, keep both, and pass both on.

Stopping needs a way out. `consortium reconcile` signs a manifest that lists both histories as
ancestors. Each history may hold changes that no successor may undo, so revocations, removals, keys,
added sites and the recovery generation are merged, and only settings come from the chosen copy. The
first draft had no answer when both copies added a site at the same index. That index is now retired
with both keys, which keeps old votes verifiable.

## The site's own limit

Lineage stops accidents, not an authority that turns privacy off on purpose. A site therefore records
the guarantee that it enrolled with. Reading it from `manifest_file` at each start was not enough: the
steps for replacing a key overwrite that file with the newest manifest. The state directory was no
better, because a wipe empties it. The record lies beside the budget file, which has the same need.

Training under the stricter of the two guarantees was considered instead of refusing. It would keep
more sites training, but with privacy turned off the consortium's rate and grid are those of
noiseless steps, and a noisy step at that rate harms the model.
