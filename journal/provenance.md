# Provenance of an export

## Problem

An exported directory did not say where it came from. The ledger could, but a site keeps only its newest slots, and 500,000 are 14 hours at ten updates a second.

## What vouches for the card

| Option | Result |
|---|---|
| The ledger from genesis | Gone after its retention, and too large |
| A certified record with its walk state, and the signed manifest for the keys | A quorum's word. But the manifest lists every site's address and links, which analysts cannot read today. A record names only the newest and a few other versions. The verifier would have to decode records for years |
| The authority's signature | It is offline |
| **The exporting site's signature over the card and the files' digests, with its certificate** | One member's word, which suffices because malicious members are outside the fault model. Verifying needs only `ca.crt` |

The verifier does not check the certificate's expiry. A card must outlast it, and its date is the signer's own claim.

## Counts by site

The walk state has each site's optimizer steps, so no ledger is needed. It has no count of updates by site, and adding one would enlarge every token.

Reading the walk state at the export would credit a best version from last month with all later work. So a site notes the positions when it
first sees a version staged, and stores them as long as the version. That record is a few steps past the version. The site subtracts the
visits between them if it has seen them, and otherwise the card says through which step it counted.

On three real nodes that were killed and restarted, eight cards of two sites matched the ledger exactly. Four for versions from before
this feature matched it through the later step that they named. `verify` took 0.7 to 0.9 s, nearly all of it starting Python.

## The privacy bound

The manifest's current epsilon was the obvious field, and is wrong: the weights may have been trained at 8 before the setting fell to 2, or with privacy off.
The manifest has the first settings, and lists the sites for which no later manifest weakened them. If a founding site is among those, the first settings bound all
training. Otherwise the card states no bound, since the weakest earlier setting is unknown.
