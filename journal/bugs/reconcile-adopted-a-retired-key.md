# `reconcile` signed again what only a retired CA key had signed

**Found by** an independent test of the operator's tools. A copy of the authority from before `rotate-ca` added a site. `reconcile` merged that under the new key without a word, and the site exported the model.

**Cause.** The merge keeps the other copy's sites, keys, addresses, removals, runs and orders, and never asked which key had signed them.

**Fix.** The command computes what the merge would change. If a retired key signed any of it, or a key that the other copy derived from that one, it lists the changes and signs nothing.
`--retired-key discard` names the manifest as an ancestor, which ends the conflict, and takes nothing from it. Certificates of a retired key are never merged.

**Why the administrator must choose.** The same files result from a theft and from an honest stale copy. If all nodes follow the stale copy, discarding its removals or
recoveries gives a manifest that none of them accepts.

**A related hole.** A wiped node trusted the key in its old `manifest.json` until it had connected. `site.crt` now holds the chain of CAs, and the node installs no manifest that predates it.

**Not changed.** A retired key's manifest that reaches a member still stops the walk as a conflict. Ignoring it would let an honest stale copy's history run on unnoticed. It takes an operator's
access to a member, and loses nothing.

**Tests.** `tests/admin/test_retired_key.py`.
