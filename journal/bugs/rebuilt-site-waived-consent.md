# A rebuilt site trained under a manifest that it had declined

**Found.** An independent test of privacy. A site that had declined "privacy off" lost its disk, was
rebuilt with the newest manifest, and released updates without noise.

**Cause.** Without the enrolment file, the current manifest counted as a new enrolment.

**Fix.** Members store each site's guarantee with its spending, and the strictest copy wins. Without the
file, only manifest 1 proves the enrolment. Otherwise the site uses no note until it has caught up and
got the copy. With no copy, a site that has trained needs limits in `node.toml`. Signing the guarantee into
the manifest was rejected: it would make every site object to a `set` before the first start.

**Cost.** A site that loses its disk before it has run 0.5.0 must state its limits. A restore of all members is
[a separate case](recovery-erased-the-enrolment.md).

**Test.** `tests/node/test_consent.py`.
