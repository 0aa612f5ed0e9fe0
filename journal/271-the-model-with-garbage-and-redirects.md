# 271. The model of a divided crawl, with garbage and redirects

## The problem
The protocol of parts and root was designed on a model that had 13 rules. That left out two things which can lose pages: the collector of garbage, and redirects that wait for their targets.

## The model
`internal/partition/root/model` has none of the product's code. Its web has 64 URLs. It now also has:

- objects with generations, a floor, sealing, and a collector;
- permanent and temporary redirects, some in circles across parts;
- a seed that widens the scope, and links that come into scope only then.

Run it with:

    FAIRSHARE_SEEDS=100000 go test ./internal/partition/root/model -v -run LosesAnd

All 100,000 runs passed, in 330 s on one busy core. They had 11 million crashes, 7.3 million replaced holders, 3.1 million restores, 433,000 splits, 1.4 million deleted objects, 154,000 held redirects and 217,000 scouts.

## The new rules
A variant lacks one rule, and must fail. All 25 do. The twelve new ones:

| without the rule that | first failing seed | what goes wrong |
|---|---|---|
| a part names no new object below the floor | 107 | a saved page is deleted |
| the root may adopt objects below the floor | 0 | the crawl never ends |
| a part never moves a record to another object | 0 | a saved page is deleted, since a late report names the old object |
| the collector keeps what the parts' logs name | 0 | a saved page is deleted |
| the collector takes all heads at one revision | 1 | likewise: a span is in the part when the root is read, and in the root when the part is |
| the collector goes only by heads that the backup has | 0 | likewise |
| no redirect waits for another part | 2 | the crawl never ends, since no part sees the circle |
| a scout saves nothing | 2 | a page is saved twice |
| a redirect's target is mailed although a scout has fetched it | 9 | a link is lost |
| the part that owns a link keeps it while it is out of scope | 4 | a link is lost |
| a wider scope is confirmed only once every part has it | 50 | a link is lost |
| a new part inherits the scope | 4 | a link is lost |

The rarest failure is still the first design's own: parts that overlap at the end need 12,689 runs. So the test begins each search at the seed that failed, and takes under two seconds.

## What it does not show
It leaves out rendering, shares, cookies and all limits but `max_pages`. It says that the rules suffice, and not that the code follows them. `internal/faulttest` and the lab's `divided-faults` do that.
