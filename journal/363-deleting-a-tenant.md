# 363. A deleted tenant is a mark, and the leader deletes its things as a user would

## The problem
A tenant may have a million crawls, so no call can delete them all. The deletion must end after any crash, and the tenant's name must never serve another institution, whose pages would then appear at cited addresses.

## The options
| option | verdict |
|---|---|
| the client deletes crawl by crawl, and then the tenant | It stops with the client, and misses damaged crawls |
| a new way to erase files by tenant | It would repeat the rules for packs, replicas and restores, where the risk lies |
| **a mark, and a loop of the leader that makes ordinary deletions** | chosen |

The mark is the tenant's own record without a token, because a tenant without a record has no limits. A revoked tenant's schedules and webhooks already stop. Collections are looked up in two methods, which hide those of a marked tenant.

The loop stores no progress. Each transaction checks the mark, since a restore can undo a deletion that was never confirmed while a frozen leader still acts on it.

The loop takes 100 crawls of a tenant at a time, and then rests for 2 s or for as long as that took. So a million crawls need at least 5.6 hours. That figure is computed: the largest tenant in a test had 110 crawls.

## What we guessed wrong
- We first listed a tenant as being deleted until the ledger had forgotten its crawls. That takes an hour after the files have gone.
- We thought that the loop would catch whatever a late call makes. But the operator, acting for the tenant, could make a *token* after the deletion. Such a call now fails in its transaction.

## Checked
`TestADeletedTenantLeavesNothingAndHarmsNoOtherAmongFaults` restarts nodes and restores the ledger twelve times during a deletion, and compares the store's folders and a neighbour's download with those from before.
