# Single sign-on

## Problem

Each analyst needed a key in `node.toml` at each site, and someone had to remove it when they left. Hospitals already keep that list in an identity provider.

## Options

None was timed; they differ in behavior.

| Option | Result |
|---|---|
| A proxy that signs users in | Works today, but the node sees one key, so the access log and the fair shares lose the user |
| Asking the issuer about each token | Sees a revocation at once. Every query then depends on the issuer, and the node needs a client secret |
| **Verifying signed tokens locally** | Chosen. A token lives until it expires |

PyJWT verifies signatures and claims. Its `PyJWKClient` is not used: it blocks, has no discovery, and the node needs its own rules for outages.

## Rules

- An unknown key id causes a fetch, at most one in 2 s, and the request waits for it. A 401 would be simpler, but the OpenAI
  client does not retry one, so every rotation could lose prompts.
- The issuer is contacted only when a token arrives. A node must start, vote and accept keys without it.
- Expiry has no leeway and is checked with that of keys, after the signature, so the access log names who came with an expired token.
  `nbf` and `iat` have 60 s, because a new token from a clock that is slightly ahead must work.
- Roles belong to the token, and limits to its subject. The first design kept both in one object, as for keys. Two concurrent
  requests with different tokens of one user could then have used each other's role.
