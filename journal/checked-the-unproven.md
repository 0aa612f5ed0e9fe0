# Checking what was unproven

[The last check](checked-last.md) left several of [the promises](../docs/promises.md) unproven, or tried only once. They were checked independently, from
outside, with real processes on one busy machine. The code was read only to find causes. The work began at da60950, and all the new clauses passed at 49a05f0:

    eval "$(scripts/ceph.sh start)"
    FAIRSHARE_TEST_LONG=1 FAIRSHARE_TEST_PATIENT=1 go test ./lab/e2e -timeout 30m \
        -run 'ContractOf(Damage|Races|Gateways|Formats|Bounds|Remembering|Details|TheDashboard)'
    go run ./lab/cmd/lab run second-thoughts

## What broke
1. **One damaged record of a retired crawl made every list answer 503**: its tenant's, the operator's, and WASAPI's, on which backups depend. Lists now go on, and name it (f9196d2).
   It still cannot be deleted.
2. **One retired crawl's record passed for another's.** Put under the wrong name, it gave 200 with the wrong seeds and the wrong archive. Packs and sealed files noticed
   the same mistake, and now records do (f9196d2). This was the only wrong answer that we saw.
3. **The three tries begin again with each holder.** A URL that always said 503 was asked 11 times across 8 suspensions. Resumed every 0.7 s, its crawl had not
   finished after ten minutes. This is not mended; the API's page now says so.
4. **The lab's meter stored large uploads undecoded**, over a folder (94d6ac5).
5. **The documents left things out**, and now have them. Damage to saved pages pauses nothing. An unreadable log keeps other crawls' packs. `example.org.` is a host of its own,
   so a dot escapes the operator's setting; that was inferred from `/v1/hosts`, not seen at a site. A position in the queue counts all tenants' crawls. A late copy of a `PATCH` gets 409 once its crawl has ended.

## What held
| | what was tried |
|---|---|
| damage | Objects were flipped, halved, zeroed, emptied, removed and swapped: logs, a frontier of 200,000 URLs, packs, sealed files, and a running worker's cache. No output was wrong, and each crawl finished whole once its objects were back. By hand, so did five with one bit flipped in one object |
| races | Sixteen clients patch, suspend, cancel, delete, download and change tenants at any coordinator, through 24 kills and freezes. Seeds 1, 2 and 3 passed, the first before the clients used keys. Its clauses about late copies fail at da60950, which had no keys for them |
| gateways | One of two before Ceph hangs, acts without answering, acts 8 s late, stops halfway, breaks off, or says 502. A full store is mended in both of the guide's ways, after every node was killed |
| formats | 3023e40, and a build with the next number, as a worker and as a coordinator, each way round |
| bounds | In 25 s of flooding a tenant had 147,574 reads and 17,920 writes, and in 23 s 17,762 downloads, bursts included; its neighbour was never refused. Seeds were refused at 256 MiB. A link worked 10 s before its quarter of an hour, and not 10 s after |
| `second-thoughts` | Three rushes at a full queue, orders that coincide with pairs of faults, and records that leave the ledger in 2 s. Seed 5501 in a folder at da60950: 102,277 pages. Seed 5502 on Ceph at 49a05f0: 87,313. It judges no shares, and its starts have no p99, as some crawls that are cancelled after 1.3 s never made a request |

## Where the new tests were wrong
Each of these failed, and was changed before it was committed.

- We guessed that a burst is under 10 s of calls. It is 10 s exactly, and is not stated. The bound is now 15 s, over a longer flood.
- We waited 45 s for a key to be forgotten. That is done once a minute, and only its keeping is promised.
- We expected a neighbour's packs to go at once beside an unreadable log, and a deleted crawl's within 45 s. Some objects are named a minute ahead, so both clauses now wait for that.
- We expected a tenant's first queued crawl at position 1, and a coordinator to use a worker's words for another format. So seed 0 of the races failed, on that position alone.

## Not tried
A real day for keys and robots.txt, a Ceph whose disks are really full, a coordinator's full disk, and row 78.
