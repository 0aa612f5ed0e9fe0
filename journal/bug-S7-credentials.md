# S7: credentials opened more than they were made for

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restart from a shell in which a tenant's token had been tried, that tenant was the operator for good | `up` stored whatever `FAIRSHARE_TOKEN` held | No node takes a tenant's token, and `up` checks before it stores a secret. It says so when the secret changes | `TestOnlyASecretOfItsOwnBecomesTheClusters` |
| A leaked link took all its tenant's turns, and its downloads went on after the token was replaced | A call was checked once, and links shared the token's limiter | Links have a limiter of their own. Every 2 s, an open download or upload is checked again, and cut if its token or link is recalled | `TestRecalledLinkEndsItsDownloadsAndNeverTakesItsTenantsTurns` |
| With `Accept: json`, answers were not counted against the tenant's rate | They were counted by their type, which that header chose | The header is ignored | `TestAnswersAreCountedWhateverTheCallerAccepts` |
| Whoever reached a node's port could test guesses of the secret offline | A server shows its certificate first, and that is derived from the secret | It shows a random one, unless the caller asks for a name that is derived from the secret too | `TestAStrangerGetsNothingAgainstWhichToTestGuesses` |

That name crosses the network in the clear, so an eavesdropper can still test guesses, as can whoever has the workers' token. Neither finds a random secret, and a coordinator warns of a short one.

Two parts had been mended before: workers have [a token of their own](33-no-tenant-can-hurt-another.md), and a link opens only the output that it names (`TestDownloadLinkOpensOneArchiveAndNothingElse`).

**Cost:** one read of the ledger every 2 s for each long download.

**Checked independently:** the first fix refused every secret that began with `fs_`, so a cluster with such a one could not be upgraded. Only the exact form of a tenant's token is refused now (`TestSecretMayBeginLikeATenantsToken`).

A short secret, and `headers` that went to any certificate, were mended in [56](56-secrets.md).
