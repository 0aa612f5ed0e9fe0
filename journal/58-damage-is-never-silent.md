# 58. Damage is never silent

## The problem
With four bytes of a sealed file overwritten, `fairshare download` hung without a word, and the crawl had no warning. Four things added up.

- A section was read 8 times over 2.5 s, and the reader repeated that 8 times: about 27 s for each request.
- The status had been sent by then, so all that the server could do was break the connection.
- The client resumes one byte early. That byte was sound, so it got another 206 and another break, for as long as its patience lasted.
- Only sealing could give the warning, by a gap in the head. A crawl that has ended is sealed, and an hour later has no head.

## What we do
- **A reader believes damage after 2 s.** Wrong bytes take the 2.5 s of one section's reads. A missing object must still be missing 2 s later, since a renderer keeps a manifest for a second, and its pack may have been sealed meanwhile.
- **A download's status waits for its first 32 KiB.** So whoever resumes at the damage gets a 503 that names the object. Its `type` tells the client not to try again. The status stays 503, as the documents had it.
- **A reader reports the place to the source of its manifest**, on any node. The ledger keeps it under a key of its own, which outlasts the crawl's retirement. The leader reads such places again, and forgets those that are sound.
- **A damaged index gives the warning too**, but its problem is one to try again, since the next call makes the table anew. The command line therefore succeeds.

## What we weighed
| option | why not |
|---|---|
| Read the store's mark `warc/ID/damaged` whenever a crawl is described | A list of 1,000 crawls would cost 1,000 reads, and status must work while the store is away |
| Put the warning into the retired crawl's record | Every coordinator caches those records because they never change |
| Report in the API's handlers, by the crawl in the path | A download with originals would blame the wrong crawl, and renderers and later crawls would report nothing |
| An HTTP trailer with the cause | A response with a length has none in HTTP/1.1 |

## Any number of damaged spans
[An earlier try](02-packs-and-sealing.md#l6-one-damaged-page-put-all-the-sound-ones-out-of-reach) at shelves was dropped for two reasons. We took it up again.

- *The limit also bounded the head.* Beyond 5,000 gaps, a gap now takes all that its job was to seal. The head then grows by 13 bytes for each job, and not for each span. The sound pages in such a gap are in `skip_damaged`, but not in WASAPI until it heals.
- *A shelf can be lost too.* It lies in a pack like the spans that it lists, so the backup that restores those restores it. While it cannot be read, the collector keeps only the generations of its own spans.

With 150,003 damaged spans the holder has under 10,000 in memory, and its checkpoint is under 10 KiB (`go test ./internal/partition -run AnyNumberOfDamagedSpans`). 50,000 used to take 3 MiB.

## An upload behind a proxy
We found nothing beyond [what was tried](04-the-object-store.md#l3-whatever-answered-as-the-store-was-believed): the proxy chooses after it has the request, and an upload can be conditional only on its own key. It is now a stated limit.

## A wildcard for hosts
`*.example.org` passed for a host's name, since URLs allow a star. It now gives each host below that domain the limit, and the nearest setting wins. As in DNS and TLS it leaves out `example.org` itself.
It is no bound on those hosts together: where they share a server, the bound on its address is that.

## Repeating it
    go test ./internal/coordinator/server -run 'Damaged|BrokenDownload'
    go test ./internal/coordinator/upkeep -run 'KnownAsDamaged|Shelves'
