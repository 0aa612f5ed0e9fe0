# 131. A call about another tenant's collection changes one's own

Status: mended

**Found by** an independent check of the clients.

**Showed as** `DELETE /v1/collections/news?tenant=b`, which deleted a's.

**Cause.** For all but the operator, the parameter was silently replaced.

**Fix.** It gets 404.

**Test.** `TestACallAboutAnotherTenantsCollectionSparesOnesOwn` in `internal/coordinator/server`.
