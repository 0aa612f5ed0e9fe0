# 61. What we assumed of S3, DNS and the viewers

## The problem
The code was read against the sources and documents of what it talks to, and each doubt was tried on a mock or on the real viewer. Several assumptions were wrong, and none had shown on Ceph and loopback.

| we assumed | in fact | now |
|---|---|---|
| minio-go signs a large upload chunk by chunk | only without TLS. Over HTTPS a flipped bit was stored, and the good copy collected | with TLS every upload is hashed first. That reads a sealed file's packs twice |
| an endpoint says where requests go | the library makes Amazon's host anew from the region, which defaulted to `us-east-1` | the endpoint's region wins |
| deleting an absent object succeeds | Google answers 404, so a crawl's deletion never ended | that counts as done |
| a name is looked up as written | Go tries the search domains, and a wildcard there stood in for dead sites | names get a final dot. One without any dot is first looked for in `/etc/hosts` |
| five minutes is short enough for an address | a site that had moved was saved as the old server's 404 | the time to live is read from the answer, within 30 s and 5 minutes |
| three addresses are enough to try | an AAAA record used up a try on machines without IPv6 | only time bounds the tries |

A flat 30 s for every address would have obeyed any record with no code at all. It was passed over, unmeasured, since a slow name would be waited for ten times as often.

## ReplayWeb.page and pywb disagree on keys
The viewer keeps escapes and doubled slashes in its keys, and pywb does not. With an index of several blocks it loaded the wrong one, and missed 13 of 25 samples from a crawl of 23,001 URLs.
Each figure here is from ReplayWeb.page 2.5.3 in Chromium, with every lookup the first in a newly opened archive.

| tried | missed, of 25 | |
|---|---|---|
| a plain `extra.cdxj` with the lines that lie in another block | no result | It needs no sorting, and we guessed that the viewer reads 10,000 lines a second. It reads some hundreds, the file had 17,821, and the trial ran out of time |
| a second line under the viewer's key, sorted into the blocks | 2 | For an embed the viewer loads the blocks of one path from the first on, and stops after seven |
| that, with blocks that grow while the path stays the same | **0** | Chosen. Other blocks are now an eighth as large in small archives, so a lookup loads fewer lines |

Storing the second keys in the index would have needed no sorting at export, but would have left every existing archive wrong, and cost every page something.
So they are sorted in windows of bounded size, from the chunks whose ranges reach into the window.

What remains: beyond about 35,000 embeds that differ only in their query, the viewer finds the later ones only once earlier lookups have loaded the blocks before them. Larger blocks would take it minutes to load.

## A type's length
The index cut a response's type at 255 characters, unlike cdxj-indexer. No bound at all would let a site make rows of 1.5 MB, of which a merge holds 256.
It is now 16 KiB, which is also what the scanner reads of any header's line.
