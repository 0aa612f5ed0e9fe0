# 148. A retry passes through saved pages

## The problem
Under `max_depth`, what a crawl saves depends on the shortest way to each page. A failure can hide that way, and a record has only the first. So a crawl and its retries lacked pages ([660](bugs/660-retry-misses-shorter-way.md)), or had too many ([610](bugs/610-retry-scope-differs.md)).

## What was tried
| design | outcome |
|---|---|
| the retry fetches a saved page again on a shorter way | in format 9. An error then hid the good capture, so it was kept to crawls that `max_depth` had cut short, and the others lacked pages |
| the old crawl reads its shorter ways from its first failure on | undone: up to 400 calls to the store in a second, where a test allows 120 |
| it reads them at its end, at eight pages a second | undone: over 120 calls in 25 of 113 runs |
| it reads them at its end, with each call paced | not built. Nearly every large crawl has a failure, so all with a generous `max_depth` would end late, for a retry that few get |
| the retry reads the old archive | chosen |

The wrong guess behind the three in the middle was that the old crawl must prepare for its retry. It now only notes, under one key of its position, that it has left shorter ways unread. That costs no call.

## How it works
A link that is a shorter way to a saved page enters the retry's frontier under a key of its own, as an item to be read again. So it is committed, is read once for each better way, is in no count, and does not stand in for an embed of the same URL. A renderer that finds its page only in an old crawl answers the browser from there, and reports nothing but links.

If the old crawl has not noted all shorter ways, the retry surveys it: it passes through each page at the depth in its record. A link that is shorter than its target's record then carries on as above. Such a retry keeps the old `max_depth`, since its pages can lie above its shallowest seed.

Two rules keep this from harming ordinary retries.

- Unless `max_depth` has cut an old crawl short, nothing is read before a page of the retry lies at `max_depth`. Until then no way can matter.
- A passed page leads to a URL without a record only if the way is shorter and a crawl was cut short. Otherwise the old crawl had another reason to leave it out, and a survey would walk into every trap again.

## What it costs
A survey reads all old pages, as raising `max_depth` does in a running crawl, and renders them as the crawl would. It is not paced either. A depth in an earlier retry is known only between its shallowest and its deepest seed, so some pages are read in vain.
