# Sites behind a new key refuse a pushed manifest (open)

**Found by** an independent test of the fixes. Three of seven sites were down while their only other neighbor's key was replaced. The three
that had stored the push crashed before that neighbor restarted. The four running sites stayed paused until a second `push` at an outdated one.

**Cause.** Since an [earlier fix](new-site-installed-a-refused-manifest.md), an unknown key delivers only a manifest that its site knows to
have been pushed. Here no running site knows that.

**No fix.** The running sites' state is the same as after a refused `push`. Accepting the manifest would bring back the earlier bug, which
needed a recovery. A fix needs evidence of the push that travels with the file.

**Test.** `test_new_key_delivers_a_pushed_manifest_while_every_updated_site_is_down` in `tests/node/test_pushed_serial.py`, an expected failure.
