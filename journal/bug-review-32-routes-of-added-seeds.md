# review 32: a seed that is added to a crawl loses its route (open)

**How it showed.** A review suspected it. With a real browser, a crawl of `http://a.test/#/a` was given `http://b.test/#/b` by `POST /v1/crawls/ID/seeds`.
It saved both documents and the data of `#/a`, but not that of `#/b`, and gave no warning.

**The cause.** Added seeds are always stored as a list, and a list has normalised URLs, without fragments (`linesOf`, `seedlist.Write`). The API's page said that a list has no routes, but not that added seeds are a list.
A request with over 1,000 seeds is stored in the same way. So is a retry of over 1,000 URLs, which then lacks [the routes of seeds that redirected](bug-review-31-routes-of-seeds.md).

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
