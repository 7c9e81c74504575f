# A record format that can grow

## Problem

A record's hash was that of its struct, encoded again. Any new field, even with a default, would
have changed the hash of every stored record and so voided its certificates. Publication review and
private training both needed new fields.

## Options

| Option | Result |
|---|---|
| Keep the flat struct, and omit trailing defaults | Not built. Released records spell their defaults out, and a new field of `Visit` or `Version` lies in the middle |
| A header struct with the payload as bytes | Not built. Old records need a second hash function for ever, and every reader gains `.payload` |
| A plain class with encoder and decoder hooks | Not built. Every place that encodes a manifest, a plan or a message would need the hooks |
| **A struct whose only field is the bytes**, decoded into attributes | Chosen |

An old record is the same struct around its old bytes, so there is one hash rule. Only the two
readers of stored data, the database and the signed manifest, wrap the old flat arrays.

## Cost

A chain of four records, three runs each on one core:

| | 0.2.0 | bytes, first sight | bytes, seen before |
|---|---|---|---|
| decode and hash | 26 µs | 36 to 37 µs | 5.1 to 5.3 µs |
| encode | 4.0 µs | 0.7 µs | 0.7 µs |
| size | 731 bytes | 823 bytes | 823 bytes |

A proposal repeats its uncommitted records, so a cache of 128 decoded records makes all but the
newest cheap. The size includes the election fields and the review, which were added since.

## Mistakes

- The ledger endpoint returned each record as an array, and silently began to return opaque bytes.
  The promise check indexed into that array. The endpoint now also returns the fields by name.
- The fuzzer mutated decoded messages, so it no longer reached the inside of a record. It now does.

## Links

Raising the version in `Hello` would let a 0.2.0 listener refuse first, with its own terse text.
`Hello` therefore keeps version 1 and gains a list of wire versions. The newer end refuses, whichever
end dialed, and its explanation appears in both logs.

## The format could grow only at its end

A review of 0.3.0 found that the promise above held for `Payload` and `Visit` alone. `Version` and
`Review` were named tuples, which msgspec decodes at an exact length, so an older reader refused a
record with one more field in either. And an older holder built its child from the fields that it knew,
so one such site on the route erased a new field for everybody after it.

| Option | Result |
|---|---|
| A last field `unknown_fields` in each struct | Not built. Outside a record, as in a list of versions, the next release's field takes that position |
| Copy the parent's trailing fields by position | Not built. A new staged version would inherit the measurements of the old one, and a version that moves from `staged` to `published` would lose its own |
| **Copy them by identity** | Chosen |

The header, the payload and the review each have one identity, a version is identified by its step and
weights, and any other value by its known fields. The child's encoder appends what the parent had for
the same identity. That costs one untyped decoding of the parent for each record that a site creates,
and nothing for records that it only reads. A field that an older holder copies is stale, not wrong, so
a new field must be one for which the parent's value is a valid value; any other needs a new format
version. A held version's cause became a string, because an enumeration refuses a new member too.

The negotiated wire version was stored and never read, and could not have been: relays pass a message
on unchanged, so its encoding cannot depend on the link. The handshake now only checks that the peer
offers this release's version.
