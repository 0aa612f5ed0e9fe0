# 112. Tokens and roles

## The problem
A trial of what a state library would do showed that a tenant's one token would go to students, scripts and preservation systems alike, and that any of them could delete every crawl.
Once collections could be published, any of them could also have published in the library's name.

## Where a role is checked
| option | verdict |
|---|---|
| By method: GET reads, DELETE is an admin's | Wrong for three POSTs that only make links, and for listing tokens. A new route would get a role that nobody chose |
| A table of routes beside the routes | It can lack a row, so it needs a default |
| **Each route names its least role, and the zero value panics** | Chosen. OpenAPI shows it as `x-role`, and one test calls every operation with every role |

Where only some requests need more, the handler asks `Caller.mustBe`. A `Caller` without a role may do nothing.

## Ways to an admin's effect
Checking routes closed few of them. We listed the rest by asking what outlasts a token, what reaches the public, and what makes data go.

| way | what stops it |
|---|---|
| A reader makes a read token, which never expires, and keeps it after losing their own | A signature covers the hash of the token that made it, and names its id. Those of a tenant's own token have the old form, so pywb's configurations stay valid |
| A replay link yields further links | They are signed for the same token |
| A guest admin makes a token without an expiry | None outlasts its maker's expiry |
| A stolen token makes another before, or while, it is replaced | Replacing a tenant's own token ends all named ones. The transaction that makes a token checks its maker |
| A POST that arrives late makes a deleted token anew, since its secret follows from its key | The key is remembered for a day, and the secret also depends on a random id |
| One admin repeats another's key, to learn a token | Keys are scoped by their maker |
| A curator cannot move a crawl into a public collection, and so makes it there, retries one, adds seeds, lifts an exclusion or edits a schedule | One check, `checkPublishing`, on all of these |
| A curator moves a run out of its collection, so that `keep_days` takes its articles | `checkPruning` |
| A curator adds a webhook that outlasts the token, or reads a receiver's secret path | Webhooks are an admin's, and others see only their hosts |
| A curator adds a seed of their own, to be sent a crawl's secret headers | We guessed that this was open. It was not: headers go only to the hosts of the first seeds |

The rule for published collections has a price: a reporter with a curator's token cannot save a page straight into one. We chose the safe side, since otherwise the rule against moving would stop nobody.
Ending all named tokens with the tenant's own has a price too, which is that staff need new ones. But the usual reason to replace it is a leak.

## Restores
Each token has its own key in the ledger. One key for all of a tenant's would have rewritten up to 1 MB for each change. A second, empty key orders a tenant's changes, so the bound of 1,000 is exact.

Other changes are confirmed once the store has them, or every coordinator does. For a deletion the second is not enough: if the store is away and all disks then go back, the token returns, and nobody would know to delete it again.
So a deletion takes effect at once, but is answered only when the store has it. A repeat that finds the token gone waits too, since clients take its 404 for success.
The operator's own revocation of a tenant keeps the earlier rule, as its documented answer while the store is away is a success.

    go test ./internal/ledger/... ./internal/coordinator/server -run 'Token|Role|Curator'
