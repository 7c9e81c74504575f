# Certificates and the CA key travel in manifests

## Problem

A renewal meant sending 600 files by hand, and a new CA key meant a new consortium. Some site is always down, so no step may need every member.

## Options for the CA

| Option | Result |
|---|---|
| Three phases: trust the new root, issue under it, drop the old one | Each phase must reach every site before the next, or an absent one is locked out |
| An intermediate CA | The existing roots have path length 0 |
| **A self-issued successor**, with the same name, signed by the previous key | Chosen. RFC 5280 does not count it in the path length, and OpenSSL follows that. One manifest does everything, and `ca.crt` never changes |

Certificates of the old key stay valid in TLS. That gives nobody a link, because links are admitted by the keys in the manifest. What a retired key loses is the
right to sign: a manifest replaces another only if its chain of CAs extends the other's.

Ignoring every manifest of a retired key was considered. But an honest stale copy of the authority signs such manifests too, and the two histories would
then run on unnoticed. They stay a conflict, so a thief with a member's link can stop the walk, but cannot take it over.

## Where the node keeps its certificate

Rewriting `site.crt` alone fails in a read-only directory. The stored manifest alone fails once the state directory is lost and the first certificate has expired.
So links use the manifest, and the node also updates the file if it can.

All certificates of `init` expire in the same second, and a link used to close when that of its handshake did. A renewed consortium would have dropped every link at once.
A link now takes the expiry from the manifest. Seven real nodes were rotated 23 s before their certificates expired: no link closed, and the longest
time between saves was 0.4 s. An eighth, which was down until after the expiry, returned with only the new `manifest.json`.

A test that rotated within a second of `init` failed now and then: both certificates had equal dates, and the older won the tie.

The first verifier checked only each successor's signature. Any site could then have named its own certificate as the next CA, and signed manifests.
It was found before release, while model cards were made to follow the chain. A successor must be a CA certificate.

## Cost

At 600 sites the certificates raise the manifest from 281 kB to 600 kB, and stay in it for sites that are absent. `renew --all` took 13 s and `rotate-ca` 8 s
(one run each, at low priority on a busy machine).
