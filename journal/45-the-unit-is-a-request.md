# 45. The frontier's unit is a request

**The problem.** An entry had five fixed fields, and its encoding had no room for a sixth. So a charset travelled behind a space in `Via`, "this link is not checked against the seed lists" in the case of a hop's letter,
and a key of the scope as a URL that began with `seed://`. A seed's route had no place at all, and was looked up in the crawl's settings, which lack the seeds of lists ([review 32](#review-32-a-seed-that-is-added-to-a-crawl-loses-its-route)). POSTs will need a method, a body and headers.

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

## The bug that led here

### review 32: a seed that is added to a crawl loses its route

**How it showed.** A review suspected it. With a real browser, a crawl of `http://a.test/#/a` was given `http://b.test/#/b` by `POST /v1/crawls/ID/seeds`.
It saved both documents and the data of `#/a`, but not that of `#/b`, and gave no warning.

**The cause.** Added seeds are always stored as a list, and a list has normalised URLs, without fragments (`linesOf`, `seedlist.Write`). The API's page said that a list has no routes, but not that added seeds are a list.
A request with over 1,000 seeds is stored in the same way. So is a retry of over 1,000 URLs, which then lacks [the routes of seeds that redirected](37-which-pages-are-rendered.md#review-31-a-route-that-a-seed-named-was-not-always-rendered).

**What was tried.**
1. Lists kept the routes, and were read as before, which is how a worker of an earlier release would read them. The crawl fetched and saved `http://h0.test/#/added` as a URL of its own, beside `http://h0.test/`, and never saved `http://h1.test/`. So this is a change of format.
2. The frontier also took the routes off as it read a list, and kept them in memory for `offerPage`. Of the test's two added routes, that rendered one. The other's document was saved already, and only the saving of a page offers its routes.
   With a takeover between reading the list and fetching the document, it rendered neither, since a list is read once. And nothing bounded that memory.

Both were undone. A fix needs a new format of lists, a bounded record of waiting routes in the log, and a way to learn from the archive whether a document that is done has scripts.

**Why there is no warning.** A crawl's warnings come from its holder or from its record. The routes are dropped before the list is stored, and neither the list nor the records that name it (`SeedListRecord`, `SeedListRef`) say that there were any.
So a warning needs a new field in those records. One that stood only in the answer to the request would be gone at the next read, although the API says that warnings stay, and a list that is uploaded beforehand has no crawl to warn.

**Until then,** give routes among the first seeds of a crawl, in a request with at most 1,000.

**Test.** `TestTheRouteOfASeedThatIsAddedIsRendered` in `partition` is expected to fail.

Entries now carry their routes: see [45](45-the-unit-is-a-request.md), which closes this.
