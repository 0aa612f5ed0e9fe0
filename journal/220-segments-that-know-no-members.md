# 220. A search index whose segments know no members

## The problem
A search must hide at once whatever replay hides: a block, a withheld crawl, a move, a deletion, a pruned capture. That holds for totals and dates too, so it cannot be a filter on the ten hits that are shown. And a collection may have thousands of runs that saved the same texts.

## Options
None but the last was built. The figures for the others are estimates.

| design | why not |
|---|---|
| Look each match up in the collection's index of captures | It is exact by construction. But a lookup takes several microseconds and a block of the store, and `the` has a million matches. |
| Strike a crawl from the words' tables in the transaction that moves it, as the index of captures does | It is a second set of memberships, with the same races, in code that every ending crawl passes through. A fault there shows a hidden word. |
| Store a text only in the first segment that meets it, and let later segments point there | It saves the work for a page that has not changed. But deleting the first crawl, or losing its segment, then breaks the others, and two jobs at once can both think that they are first. |
| **Segments that stand alone, and are judged at each search** | Chosen. |

## The design
- A segment lists its *portions*, each with the crawl's id and three numbers of its `wire.Member`. A search reads the collection's members, and a portion counts only if they agree. Thinning changes those numbers, so a pruned run is indexed again from what is left. No transaction of a crawl touches the search index.
- The leader compares the same two lists to find work. So an upgrade, a lost segment, a restored ledger and `--search auto` all are one case: a gap.
- Each segment has *cards*: an id for each version, and a portion and a time for each capture. They take 25 bytes of memory for a page that was saved once. Totals, dates and the joining of copies need nothing else.
- The rules of replay are passed in as a `search.Viewer`. They are called for every capture that could be hidden: those of withheld crawls, and those whose URL a block names. Which URLs a list of blocks names is cached, since neither the list nor the segment ever changes. Every hit that is returned is asked about again.
- Merging joins the copies of a version. A segment is merged with the smaller ones once they have half its size, so a second crawl of the same site is merged at once.

## What it costs
- A page that has not changed is read and searched for its text again in each run. Only its storage is shared.
- The first search after a change of blocks reads the URL of every match on a blocked host.
- A word's rarity is counted only on hosts without blocks, so that no blocked page bears on the order of hits. In a collection of one site with a block, all words of a query then weigh the same.

## Wrong guesses
- At first a segment that did not fit under `max_bytes` was only a failed job. The test of quotas then found a tenant at half its limit, with a crawl that stayed unindexed, no reason given, and seven minutes of back-off after the limit was raised. The ledger now remembers the size that did not fit.
- An imported revisit was to be resolved once. But users import files in any order. A portion that lacks originals now notes how many URLs the earlier crawls had, and is made again when that changes.
