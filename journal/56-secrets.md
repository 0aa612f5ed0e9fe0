# 56. Secrets are encrypted, and go only to those who prove their name

At 2d4cedb a crawl's `headers` lay in the clear in the ledger, in its copy and in the records of ended crawls, and went to a site with any certificate.
A short secret of the cluster could be guessed offline. And the set-up for pywb showed the tenant's token to every visitor, as `load_url` in ordinary answers.

## At rest
A stored spec has `[redacted]` for each header, and one field with all their values under AES-GCM. The ledger encrypts as it admits a crawl or a schedule, and decrypts as it assigns one.
Code that shows or copies a stored spec therefore cannot leak them. A webhook's whole URL is encrypted too, since many receivers have their token in its path.

- **Not chosen: a prefix on each value,** as webhooks' secrets had. A header's value is the tenant's own text, so it could be another tenant's ciphertext, which we would then decrypt and send.
- **Not chosen: a random key in the ledger,** wrapped by the secret. A new secret would rewrite one value, but the older releases' records need a pass through the store in any case.

So one pass serves both (`upkeep/review.go`). The leader encrypts the ledger, has the witness replace its objects, and rewrites the stale records of ended crawls in place.
That gives a name a second content, against the store's rule. Deleting first would keep the rule, and lose the record if it is the last sound copy.
A crawl whose headers no key opens is paused, because without them it would archive login pages. The first version tried to open it for ever, which `TestContractOfSecrets` found.

A search of an upgraded cluster's files still found the password on the coordinator's disk. We had expected it in etcd's log, but convening drops that. It was in the database's free pages, so each member now defragments once (`member/wipe.go`).

## In flight
Whether a certificate is checked is part of a connection's *line*, like its crawl and its origin. So no pooled connection or TLS session that was opened without the check can carry a secret.
A URL at a site that fails the check is given up. Fetching it without the headers would have saved a refusal as the page, and no retry would have asked again.

**A wrong guess:** that checking the chain in a callback would do for old sites too. While zcrypto skips its own verification, it also ignores a wrong signature on a DHE key exchange,
so anyone could have shown the site's public certificate. `TestUnderDHEHeadersGoOnlyToTheOwnerOfAValidCertificate` has such an impostor.

The bounds on odd certificates stay, and are now a stated limit. zcrypto cannot be interrupted, and a worker computes one such handshake at a time for all its crawls.

## A short secret
| option | why not |
|---|---|
| Argon2 before every derivation | It only slows guessing. `crawl42` is in any list that can be tried in a day |
| A password-authenticated exchange between nodes | It silences the wire, but the store and the secret together must restore a cluster. So whoever reads the store can always test a guess |
| A random key that each machine makes in its home directory | A container loses it without a word, and with it all headers |

Nodes now refuse a secret of under 20 characters. `--secret-file` parts the secret from the operator's token, which can be guessed only at the API's pace.
`up` does that by itself for a short token, so its clusters open with no step.

## pywb
A read token is a signature over the crawl and the tenant's token, like a link without an expiry, so nothing is stored.
A deduplicated crawl needs records of its base, which may also hold pages that are not to be shown. Opening the whole chain of bases was therefore wrong, and would cost a read for each.
Instead `/cdx` gives such a record a `filename` that signs its range, and pywb hands that back unchanged.

    FAIRSHARE_TEST_LONG=1 FAIRSHARE_TEST_OLD=$(scripts/releases.sh) go test ./lab/e2e -run ContractOfSecrets
    FAIRSHARE_TEST_LONG=1 FAIRSHARE_PYTOOLS=$(scripts/pytools.sh) go test ./internal/archive/export/interop
