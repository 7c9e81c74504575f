# A fast clock, or a restore after a rotation, cut sites off

**Found by** an independent test of the operator's tools.

1. The authority's clock was 30 days ahead during a renewal. Each node overwrote `site.crt` with a certificate that was not valid yet, and preferred it to every correct renewal.
2. Sites that returned to a state directory from before `rotate-ca` could not link.

**Causes.** Certificates were ordered by their start date alone. And `site.crt` got the new CA's certificate for the site, but only the manifest had that CA.

**Fix.** A certificate that is valid now ranks above any other, `push` refuses one that is not valid yet, and the status reports one. A successor of the CA
inherits its predecessor's start date, since no renewal could repair that. `site.crt` holds the whole chain, which links, `doctor` and model cards read through one function.
Release 0.6.0 reads the first certificate of that file, so it can still use it.

**Tests.** `test_certificates_of_a_fast_clock_are_refused_unused_and_replaced` and the two tests after it.
