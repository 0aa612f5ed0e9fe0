# 234. A crawl of a list keeps the links that are out of scope

## The problem
A listed seed redirects to a domain that is not listed. Any saved page may have linked to that domain, so the holder read every saved page again. A crawl of 97,528 URLs saved nothing in its last 78 s ([2049](bugs/2049-redirected-seed-rereads-all.md)).

## The options
| | verdict |
|---|---|
| Remember only the hosts that were refused, and sweep if the target is one | No. In a cross-linked web some page links to nearly every target. |
| Keep the refused blocks of the backlog, and sieve them all again | No. Redirects come for hours, and each pass costs all links so far. |
| Queue the links under their host, as URLs that are postponed | No. The window, the counts and the end of a crawl would each need an exception. |
| **A tree of kept links, in the order of their hosts** | A redirect reads one range. Flushes, merges, shelves and commits treat it as any tree. |

## The design
See `internal/partition/frontier/outside.go`.

- A kept link is an entry of the backlog, so it returns by the way that it came, with its page, depth and seed.
- Its key begins with bits for each label of the host, from the right. So a domain is a range at any level, without a list of suffixes. In a scope of folders the bits are for the host and three folders, or many seeds on one host would each read all links to that host.
- The key ends with a hash of the URL and its rank. So merges keep one copy of a link that every page has.
- A *recall* is an entry of the backlog too. It is therefore committed, and keeps the crawl from ending. A recall that has read an eighth of the backlog's budget queues its own rest.
- The links are dropped when no seed, and no target of a seed, is pending or filed. A wrong guess costs only time: a later redirect, such as one by a seed's script, sweeps as before.

## What stays of the sweep
All of its code. It serves a raised `max_depth`, a lifted exclusion, added seeds, frontiers of earlier formats, and crawls without a list ([2275](bugs/2275-late-redirect-without-a-list.md)).

## What it costs
A refused link is now committed and flushed once, as a new URL is. A frontier that files links keeps them for longer, because a seed may be among the filed ones.

## A wrong guess
The first version of the test of random webs lost pages in some of its seeds, with the sweep too. Its model had followed the scripts of a page that the test had turned into a redirect.

## Tests that were replaced
`TestARedirectedSeedOfALargeCrawlHasNoUnrelatedPageReadAgain` had no list. It is unchanged under another name, as the test of 2275.

An independent check agrees. Only that test's name and its bug's number have changed, and the new test for lists is stricter: it allows no page to be read again.
