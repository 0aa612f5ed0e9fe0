# 51. Other names of a page, actions, and where a site ends

## Session ids and tracking parameters
A forum of 40 topics took 1,723 requests, and 40 stories with `utm_` parameters took 802. They now take about 90 and 42. `go test ./internal/web/novelty -run NotFetchedAgain -v` has like sites.

Stripping such parameters from links is the usual way. It asks for URLs that nothing names, loses a site that needs its id, loses all 600 stories if `sid` is a story's number, and leaves the archived pages' own links dead in replay.
So the first URL of a page is fetched as written, and a later one gets a record in place of a request. That is decided when the URL is lent, so the frontier still sees to it that each URL has one record.

The record is a redirect that says who wrote it. A revisit record would be the more exact, but needs the original's digest, time and place, all of which would have to be remembered for each page.
pywb replayed all 204 URLs of such a forum from its WACZ's own index, also where an alias and its original share a key there, and warcio and jwarc accept the records.

A parameter with an unknown name must prove idle. Equal pages alone are no proof, since every withdrawn document looks the same: it takes several *different* pages that it left alone, and one change rules it out.
The first version ignored all tokens when it compared pages, and saved 7 of 300 documents that showed only their ids, or only a picture. Now only tokens that links carry on are ignored.
A page without the parameter at first ruled it out too, because its links have a new session under a name that its own URL lacks.

## Actions
Trying a link that signs out is the harm, so only names can tell. Looking for `logout` anywhere in a URL costs `/how-to-log-out` and every manual's page about it. A name must be a whole segment or parameter, where programs put commands.
The two mistakes cost very different amounts with and without credentials, so a doubtful link is left out only with them. `skip_traps: false` does not turn this off: who wants every page does not want to be signed out.

## Where a site ends
`www.` is cut from the keys of the scope, so seed lists need nothing of their own. `www.gov.uk` keeps it under `domain`.

A seed that moved to a platform took in the whole host: over 20,000 requests, with 77,918 pending. Keeping to the folder can be wrong too, but one more seed mends that, and nothing mends an endless crawl of strangers.
The rule needs no stored list of folders: a page that no seed covers, and that is no embed, came in that way. That reasoning fails where a worker does not know all the seeds, so a crawl with a seed list only warns, and a retry takes in the host.

A stored spec has no `scope.www`, and that absence keeps all the earlier rules, the vote on patterns of URLs included. The vote was first deleted outright, which left such schedules with no word of a trap.
