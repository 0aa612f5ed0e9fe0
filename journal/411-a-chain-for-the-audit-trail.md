# 411. A chain for the audit trail

## The problem
A reader found the trail's batches by listing one folder, so a batch that had left the store was simply not there ([4105](bugs/4105-a-lost-audit-object-is-silent.md)).

## The options
Only the last was built. The others were reasoned.

| option | why not |
|---|---|
| list both folders | a tenant's page would list every tenant's batches, and the loss of both copies would stay silent |
| a count or a digest of each month's batches in the ledger | a leader that crashes leaves batches that it never noted, which spoil the sum or stand in for a lost one |
| every batch's name in the ledger | the ledger would grow with the trail, which is what the move to the store prevents |
| each batch links to the one before, and the ledger has the last link (chosen) | |

The link is noted in the transaction that drops the rows from the ledger, and only if the tenant's link is still the one that the batch names. A batch that was never noted is in no chain, and does no harm.

## Pages
To walk the chain from its end for each page would take time in the square of the trail's length. So a page still begins with a listing, and checks the links of the batches that it reads.
The next page does not read those batches, and cannot know what its listing lacks. A cursor cannot carry the links, since the operator's list has a chain for each tenant.
So each page also reads the first batch beyond its end, and puts a missing copy back. If the store refuses that, the page names the object in `damaged`.

Rows can reach the ledger late, so a batch may be older than the one before it. A link therefore has the time of the newest row in all batches behind it.

## What was left out
Batches of earlier formats have no links. To store them again under links would double what an old page reads, and to delete the old ones would be a migration of data that nothing else may delete.
