# 342. A backlog names the crawls that were moved in

## The problem
A user crawls `/archive` outside any collection, stops at a limit, and moves the crawl into a watched collection. The watch of `/` then skips `/archive`, or finds that it has changed, and never gets the articles that were pending ([2042](bugs/2042-incomplete-backlog.md)).
A run found the crawls to search by the captures of its own seed, and this crawl has none.

## The options
Only the chosen one was built.

| option | verdict |
|---|---|
| store every cut crawl's pending URLs, in case it is moved | It would be exact, but needs copies and erasure of its own: see [275](275-a-backlog-keeps-claims.md) |
| the leader searches the crawl when it is moved, and merges the links into the backlog | The leader would parse pages, which only workers do |
| a run lists all crawls of the collection | A collection can have millions |
| **the backlog's record names the crawls that were moved in** | **Chosen.** The transaction that moves a crawl already writes that record |

## The design
`Backlog.arrivals` has the last 128 crawls that were moved in after their end. A crawl that leaves is struck out.
A run searches them when it searches its own earlier runs, which is until one of its runs has the backlog's present mark. Seeds take the pages at their own registered domain, if those lie in the scope. At first each seed of a domain read them all: see [3095](bugs/3095-each-seed-searches-a-moved-crawl.md).
What the run has no room for goes into the backlog, as after any other search.

A moved crawl's retries are not named. We did not check that a retry is always as signed-in as its crawl, and a signed-in crawl's links must not reach a plain watch.

## The cost
A watch's first run asks the ledger once more. After each deletion or move in the collection, each watch reads the named crawls' pages again. We have not measured that.

## What is left
No page shows a seed that was still pending. Nor is a page searched that lies outside the watch's scope and links into it. Only stored pending URLs would mend those.

    FAIRSHARE_TEST_LONG=1 go test ./internal/faulttest -run 'MovedIn|LeftAgain'
