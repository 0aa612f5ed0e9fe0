# 362. A new secret at the upgrade spares the operator's named tokens

Status: mended

**Found by** an independent check of the fix of 311.

**Showed as** a named token that deleted a crawl after the secret had been changed in the same stop as the upgrade to format 9.

**Cause.** Only the keyring showed a change, and the first keyring was written under the new secret.

**Fix.** Until there is a keyring, `FAIRSHARE_OLD_TOKEN` shows the change, unless it holds what is still the operator's own token.

**Cost.** One that was left set from an earlier change ends those tokens too, and the changelog says so. An older ledger has no digest of the operator's token, so a change at the upgrade without `FAIRSHARE_OLD_TOKEN` cannot be seen.

**Test.** `TestANewSecretAtTheUpgradeEndsTheOperatorsNamedTokens` in `internal/ledger`.
