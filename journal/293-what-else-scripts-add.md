# 293. A record of the links and embeds that scripts add

## The problem
Two bugs had one cause: the archive kept the text that scripts add to a page, and nothing else.

- A watch searches the pages of a crawl that is moved in, and could not see the links that a seed's scripts had written ([2042](bugs/2042-incomplete-backlog.md)).
- `keep_days` took the editions of a page whose scripts change only a picture ([2401](bugs/2401-pruning-takes-built-editions.md)).

## What we do
The record of a page's built text has two more fields, and is written even if it has no text.

`link` lists what the renderer has reported of a seed's links. The search admits each under the run's own scope. A watch's run reports only links that the collection lacks, so its list is short. The links lie in the crawl's archive, so they are moved, copied and deleted with the crawl.

`embeds` is a digest of the URLs of the embeds that the final page has and its source lacks, apart from scripts. Pruning compares the digest along with the text.

## What lost
None of these was built.

| option | why it lost |
|---|---|
| store every cut crawl's pending URLs, in case it is moved | It needs copies and erasure of its own: see [entry 275](275-a-backlog-keeps-claims.md) |
| record the links of every rendered page | Each page of an application would store its menu. The search runs the scripts of recent runs' inner pages again |
| compare the embeds whose `via` is the page, in the index | A shared embed belongs to whichever page came first, and a watch skips the embeds that it has |

## The cost
A rendered page that gains only embeds now has a record of some hundred bytes. A page whose scripts give a picture a new query in each run is never pruned, but its later captures are revisits. We have not measured either.

    FAIRSHARE_TEST_LONG=1 go test ./internal/faulttest -run 'SeedsScript|ScriptsPicture'

## A judge that was replaced
The simulated browser of `internal/faulttest` builds no text, so its storms had never met such a record. `compareRecords` took every record for a capture, although the index has kept these apart since format 13. It now wants the captures' rows to be exactly the other records, and the built rows to be exactly the last record of each page and route. Nobody else has checked that yet.
