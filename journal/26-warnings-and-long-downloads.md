# 26. A crawl says what it is missing, and a download ends when its site stalls

`finished` means that a crawl has nothing left to do. It does not mean that the archive is whole, so each crawl now carries
warnings, committed with its pages. One of the holes that nobody was told about was of our own making: every fetch was cut after a minute.

## Warnings

### The problem, and how we knew
We crawled real software and looked at what a user was told (the spike `review`†).

| what happened | what the user saw |
|---|---|
| the only seed answered 403 | "finished: 1 saved", exit code 0 |
| a file of 70 MiB at 1 MiB a second was cut at 60 s | "1 saved, 0 failed", exit code 0, and no report counted it |
| a site answered 503 for half a minute | `failed` 0: the error pages were saved |

All three were correct by the contract, in which any final response counts as saved. An archivist would have found out years later, at replay.

### The options
| where warnings come from | for | against |
|---|---|---|
| reading the archive, as the report does | no new state; works for old crawls | a status call would cost a pass over the archive, and a list a thousand such passes. Traps and damage leave no record |
| the holder's regular report to the leader | no ledger bytes | lost with the holder, counted twice after a crash, and gone when the crawl ends |
| **the head, beside the counts** | exact through crashes, free to read, and retired with the crawl | every commit writes them again |

Only the last was built: the others fail on what they cannot know, not on speed.

### The decision
A head has at most one entry for each code: a count, and the first URL cut to 512 bytes. The partition adds to it in the same step that settles
the URL, so the warning is committed with the page or lost with it. The advice is not stored. It is looked up by code when the crawl is shown,
so that better wording reaches old crawls too.

Two warnings follow from a crawl's state, and are worked out when it is shown. One is `damaged` (see [sealing](02-packs-and-sealing.md)), which has to go away again.
The other is a `seed_failed` for a crawl that finished without a good seed although no single response was at fault.

A 404 on an ordinary link is no warning. Most sites have dead links, the archive shows them as the site does, and a warning that every crawl has would be read by nobody.

### The price
A crawl without warnings pays nothing, or 3 bytes until its first seed is saved. A warning with an ordinary URL adds about 80 bytes to each commit, and all nine
with the longest examples would add 4.9 KB. These are sizes of the encoding, not measurements under load. Crawls from before this change have no warnings for what they did then.

The trap warning names the page that had the links, not a link: results carry only counts of what was left out. It also fires for a single link of over 2,048 bytes, even to another site.

### Wrong guesses
- We meant to work out the exit code from the warnings: no seed is saved if as many have failed as there are. But two seeds can redirect to one page, and
  seeds that redirect in a circle are all saved, none with an error. So the head records it directly, and the API shows `seed_saved`.
- That began as a count of saved seeds. An old crawl would have read as having none. The stored flag is therefore the negative one, which old heads lack.

## Long downloads

### The problem
A limit of 60 s on the whole fetch cannot tell a large file from a tarpit. It cut every video, data set and scanned book on a slow server.

### The options
| a fetch ends | a 70 MiB file at 1 MiB/s | a site that sends a byte a second |
|---|---|---|
| after 60 s, as before | cut | holds a slot for 60 s |
| after an hour | whole, but a larger one is cut | holds it for an hour |
| after 60 s of silence | whole | holds it for ever |
| **after 60 s of silence, or under 16 KiB/s on average once it has run a minute** | whole | holds it for 60 s |

The last rule is one deadline, worked out before each read: every 16 KiB that has arrived earns a second, with at least a minute in all and at most a minute ahead.
Time for which the worker holds the reading back, waiting for room on its disk, moves the start of the fetch, so it counts for neither rule.
A crawl that sets `fetch_timeout_ms` gets that limit instead. Stored crawls have the old default written in them, and so keep it.

At first a stalled body was saved at once, as one that reaches a limit is. But a stall is often passing, so it now counts as [trouble](23-hosts-in-trouble.md), and the URL
gets its three tries. A page that always stalls therefore costs three minutes, and not one. A seed that does is also probed for two minutes first.

### Does anything else cut a download?
We read every deadline on a request's way, and then ran files of 70 MiB at 1 MiB a second through each
(`FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run LongDownloads`). All were saved whole.

| the download meets | what happens |
|---|---|
| the end of a lease or a loan | Both are renewed while the request is open. Five files on three workers of two slots were each requested once. The test now has [workers of one slot](22-how-we-test.md#twenty-runs-on-two-cores) |
| another crawl that wants the host | The gate recalls the turn, which stops further requests but not the open one. The file was requested once, and the other crawl waited 70 s |
| new crawls that need its slot | The slicer aborts a URL at most four times. With two slots, two files and a new crawl every 3 s, the files were done after 98 s |
| a move of its crawl to another worker, a suspension, a crash | It begins again. A move waits 8 s for open requests. The planner prefers to move crawls whose requests are young |

### The price
A site that keeps up 16 KiB a second can hold a slot, and the only connection to its host, for the 18 hours that `max_body_bytes` then allows.
A tenant could always ask for that with `fetch_timeout_ms`, but now a site can do it to a crawl with default settings. The slot counts against that crawl's share.
Other crawls of the same host wait, because politeness comes first.

A download that is cut by a crash begins again from its first byte. Resuming with `Range` would make one record of two responses, which is not what the site sent.

### Wrong guesses
- We expected the loan to be the weak point, since it is valid for only 2.5 s. It needed no change. What the first test showed instead is that a crawl with fewer
  than four connections is never spread over workers, so three files on three workers of one slot took 211 s, one after the other.
- We first counted only the time spent inside `Read`, which leaves out all our own delays without bookkeeping. But an explicit `fetch_timeout_ms` would then have
  stretched on a fast, endless stream, where much of the time goes into writing to the disk. That was dropped before it ran.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
