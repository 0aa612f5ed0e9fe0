# 311. Changing the secret ends the wrong tokens, and can lose a needed secret

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** tokens for pywb that got 401 after the guide's steps, a named token of the operator's that still deleted crawls, and signed-in crawls that were paused after `up` had once failed to start with a new secret.

**Cause.** Read tokens were signed with the secret itself, the operator's named ones were not tied to it, and coordinators took one old secret.

**Fix.** The ledger has a keyring. It keeps the key of read tokens encrypted, like any other secret. That key begins as the secret, so that existing tokens stay valid. It also has a digest of the operator's own token. Their named ones fail as soon as a coordinator has another, and the leader then deletes them. `FAIRSHARE_OLD_TOKEN` takes several lines, and `up` passes on all that it has.

**Cost.** Whoever has both an old secret and a copy of the ledger can make read tokens until a tenant's token is replaced. The guide says so.

**Test.** `TestAChangeOfTheSecretEndsTheOperatorsTokensAndNoTenants` in `internal/coordinator`, and `TestASecretThatIsReplacedIsKeptForCoordinatorsAlone` in `internal/cli/local`, which now wants all earlier secrets.
