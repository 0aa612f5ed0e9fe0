# 106. Small downloads waited for polls

`/cdxj` gave 8 MB a second for small crawls, where `/warc` gave 1,200. We expected slow rendering. But every small call took the same 20.6 ms:
a GET shares its read barrier with others, and such barriers are 20 ms apart. That suits thousands of polls, and not pywb or a backup, which ask for one thing after another.

Lookups, downloads and WASAPI now ask for a barrier at once. Barriers still run one at a time, and tenants' limits still apply. A report's `?top=` remains a poll.

These are medians in milliseconds of 30 calls in a row (five for the last), for crawls of Python's manual on `fairshare up` with one worker. a22cef2 and 4dadaa4 ran alternately, three times each, on three shared cores.

| | before | after |
|---|---|---|
| `/cdxj` of 526 pages | 20.7 to 20.8, or 7 MB a second | 0.7 to 1.0, or 142 to 195 |
| `/cdx` | 20.4 to 20.8 | 0.4 to 0.8 |
| `/report` | 20.6 to 20.9 | 0.4 to 0.8 |
| `/warc` of 20 pages | 20.5 to 20.7 | 0.8 to 1.4 |
| `/warc?originals=true` of 526 revisits | 150 to 159 | 44 to 58 |

## A deleted crawl could still be downloaded
pywb gets a revisit's original by `/warc?name=OTHER.warc.gz`. With a tenant's token, that served all of a crawl that had been deleted but was kept for others.
`/cdx` now names the records of such a crawl as it does for read tokens, with a signature of their range, and no other name opens it.
