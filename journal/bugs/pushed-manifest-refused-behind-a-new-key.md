# Sites behind a new key refuse a pushed manifest

**Found by** an independent test of the fixes. Three of seven sites were down while their only other neighbor's key was replaced. The three
that had stored the push crashed before that neighbor restarted. The four running sites stayed paused until a second `push` at an outdated one.

**Cause.** Since an [earlier fix](new-site-installed-a-refused-manifest.md), an unknown key delivers only a manifest that its site knows to
have been pushed. Here no running site knows that.

**A wrong guess.** The running sites' state is the same as after a refused `push`, so this was first judged to need evidence of the push
that travels with the file. But `push` has no CA key, often reads a copy of the file, and a site can get its copy before the push.

**Fix.** The receiver looks at the manifest instead. If the members, keys, links, generation and orders are its own, apart from the sender's
key, `push` could not have refused it, so no evidence is needed. A manifest that also changes those still needs a running site that has it, or another `push`.

**Test.** `test_new_key_without_evidence_of_a_push_delivers_only_its_own_replacement` in `tests/overlay/test_manifest_exchange.py`.
