# 45. The frontier's unit is a request

**The problem.** An entry had five fixed fields, and its encoding had no room for a sixth. So a charset travelled behind a space in `Via`, "this link is not checked against the seed lists" in the case of a hop's letter,
and a key of the scope as a URL that began with `seed://`. A seed's route had no place at all, and was looked up in the crawl's settings, which lack the seeds of lists ([review 32](bug-review-32-routes-of-added-seeds.md)). POSTs will need a method, a body and headers.

## Options
| | a queued URL takes | a new field needs | |
|---|---|---|---|
| a Go field for each | 160 bytes with five, where it took 80 | changes to the codec, the links, the task and each place that copies an entry | not built |
| a pointer to a struct | 96 | the same, and entries can no longer be compared | not built |
| **one string of tagged fields** | 96 | one constant | chosen |

`crawl.Details` is kept as it is stored and sent. The links of a page share one copy, and a commit writes it once for a run of entries. `Request.Key` is the URL for a GET, so the fingerprints of stored frontiers stay valid.
For any other method it adds the method and the body's SHA-256. Headers, routes and charsets are carried beside the key. Nothing sends a POST yet, and the archive's index still goes by URL.

The cost is that a field is read by a short scan, and has no type. Further fields, for redirects' cookies and for the measure of new content, each took one line.

## Stored frontiers
Nothing is migrated. An entry had a byte that was 0 or 1, and a new one always sets a higher bit there, so the decoder tells them apart entry by entry, and one function undoes the three old tricks.
Merges copy entries without reading them, so both kinds can lie in one table. `TestFrontiersOfEarlierReleasesAreReadExactly` has small and spilled samples of formats 2 and 6.
We also began a crawl of 99,941 URLs under f72ae09, and another under 2d4cedb, stopped each with over 54,000 pending, and finished it with this release. Each URL was requested once, and saved once.

## Routes
A seed's entry carries its route, and hands it down through redirects. If the document is in the crawl already, the route becomes an item that has the page [read again](46-the-best-way.md).
A record that needs a retry names its routes, so the retry has them whatever its size.

**A wrong guess.** We expected the first route on the entry to be enough, with later ones following as items. A retry's list names the document and then its routes, so the entry had none, and a second retry lost them.
Neighbouring seeds of one document now become one entry. A route that comes only after its document has failed cannot be in that record, and gives the warning `not_rendered`.

`crawl.SeedRoutes` remains, for seeds that an earlier release queued without their routes.
