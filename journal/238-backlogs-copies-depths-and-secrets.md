# 238. A backlog's copies, depths and secrets

[205](205-a-backlog-takes-pages-back.md) left three ways in which a watch lost pages. Only the chosen options were built.

The rule about depths went when [taking pages back](205-a-backlog-takes-pages-back.md#why-it-was-taken-out) did.

## A page that comes back too deep
| option | verdict |
|---|---|
| ignore the depth of a page that is taken back | A shallow watch would fetch all of a deep crawl that a user has deleted |
| **rely on no capture beyond the watch's `max_depth`** | **Chosen.** It costs one request for each such page. Only the captures of a crawl with a greater `max_depth` are passed over, so a watch cannot fetch a page for ever |

## New secrets
| option | verdict |
|---|---|
| add the secrets to the digest of a crawl's manner | Users renew a session daily, and nearly every crawl has some warning. Each run would fetch most of the site again |
| **keep refused URLs listed, with a fingerprint of the secrets** | **Chosen.** New secrets cost one request for each refused URL |

The fingerprint is keyed by the cluster's secret, since workers and the store see it. A page that a site merely shortens for a stale session is not refused, and is not asked for again.

## A lost list
The store has the list twice, as it has the catalog's segments. The tenant pays for one copy. A replica gets a third, and the leader restores from that when it next merges a crawl. A run that comes before then still searches and warns. A list that an earlier format wrote gets its twin when it next changes.

A crawl that is moved in still adds nothing to the list, because its log may be gone by then.

## Tests that were replaced
The tests of a lost backlog now lose both copies. `TestLinksThatASeedsScriptWroteOutlastTheLossOfTheBacklog` was expected to fail after the loss of the only copy. It now loses one copy, or both beside a replica. If all copies are lost, such links are lost, with a warning.
