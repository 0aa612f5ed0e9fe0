# 46. A URL counts by its best way

**The problem.** A URL kept the depth and the role with which it was first found. To hide that, links waited for shallower pages ([W10](bug-W10-order-of-finding.md)). That took 360 lines, reached into suspension, limits and the log,
and was still wrong below redirects, frames and links that scripts add, and in any large crawl. Seeds that were added later did not bring back the links that had led to them.

## The design
- **The rank is in the key.** Sixteen bits of depth and role are folded into the end of the fingerprint by exclusive or. A URL's keys lie side by side, so one probe finds them all, and merges are unchanged.
  A key of an earlier format reads as rank zero, the best, so nothing is migrated. With 88 bits left beside the host's, two of 10 billion URLs collide once in six million crawls.
- **Ranks are only partly ordered.** A frame at depth 1 and a link at depth 3 each add something: the first has its links reach further, and only the second is rendered.
- **A better way queues an item,** in one of two queues that are stored like those of hosts. The holder reads the page from the archive, and searches it in the crawl's own turns at the CPU. No link waits.
- **Items that are only shallower are put off** until some page lies at `max_depth`. Without a `max_depth`, depths are stored but not compared, so such a crawl makes no key and no item for them.
- **A wider scope sweeps the archive's index** up to where it ended then, but only if links had been left out for the reason that was lifted.
- **Links beyond `max_depth` get a key that admits nothing.** Nearly every page at the last depth links home, so `skips.too_deep` cannot say whether anything is missing. These keys can, and the warning counts them.
- **A prefetched page is a link,** unless it is named like a file that a script would load.

## What it gives
`FAIRSHARE_TEST_LONG=1 go test ./internal/partition -run 'InAnyOrder|FromTheStart'` crawls 1,200 times through webs with redirects, frames, sitemaps and scripts, in random orders and with crashes. It compares each archive with a search of all ways.
On real processes, with eight hosts, a tenth of the pages redirecting, and four busy cores, once each:

| | within the scope | missing | requests | seconds |
|---|---|---|---|---|
| `max_depth` 4, at 2d4cedb | 47,548 | 1,145, without a warning | 46,403 | 32 |
| the same, now | 47,548 | 0 | 47,548 | 37 |
| the same, with two workers killed | 47,548 | 0 | 47,548 | 21 |
| two seeds added after 21,618 pages | 29,934 | 0 | 29,934 | 39 from then |
| `max_depth` raised from 4 to 5 after 24,289 pages | 29,934 | 0 | 29,934 | 19 from then |

## What it costs
The frontier alone takes 17.5, 18.0 and 14.9 µs for each new URL, where 2d4cedb took 15.8, 17.2 and 16.8 at the same moments on a busy machine. Its peak memory is 178 to 186 MB, and was 176 to 187
(`GOMAXPROCS=1 go test ./internal/partition/frontier -run '^$' -bench Grow -grow.urls 1000000 -grow.steady 100ms`).
Our first version was 11% slower, at 2 and at 10 million URLs. Comparing ranks had put a branch into the loop that overlaps the cache misses of recent links. Taking that out showed no gain by itself, in one noisy run.
The figures above also have shared prefixes compared a word at a time.

A sweep reads every saved page that can have links, on the holder alone. A crawl with other work gives sweeps a tenth of its time, but cannot finish before the last is done.
For billions of pages that is too slow. The index would then need a summary of the hosts that each page left out.

## Options that were not built
- **One byte of rank** has room for 126 depths, and a series of older posts is longer.
- **Keeping the links that are out of scope** needs no reading, but every crawl would store them all for a widening that seldom comes.
- **Queueing an item at its own host** would make it follow its page without any lookup. But it would need a turn there, and would wait through the host's trouble.

## What failed
- **Reading through the index's views** would keep tens of megabytes of unsealed entries for one crawl. Our first replacement kept only a hash and an offset, and so decoded a whole span and its entries for each page.
  It had not got through 22,000 pages after two minutes. It now keeps a short entry, and reads the one record.
- **The property test found five faults,** each in a few of 1,200 runs, and most beyond the first 24 seeds. A page must be rendered again at a lower depth even if its scripts left nothing out. Of two readings of one page in a job, the second lost its render.
  A render that ended and was queued again within one commit was lost in a crash. A page that was on loan when the depth was raised was judged by the new depth. And a script's link that only the frontier refused was not remembered as left out.
- **The two queues counted as hosts of the window,** and so could fill a small one for good.

## What remains
A record keeps the hops of its first way, unless the better one was at hand when it was fetched. So a frame that is later linked is not listed among the pages, and a retry takes its depth from the first way.
A URL that a limit has dropped as a link is not fetched when it turns out to be an embed. A second reading is not judged for new content, so a trap that was cut off runs once more before it is cut again.
