# 66. A connection for each site

A crawl kept to its own one connection at a widened host, however many of its sites embedded it. So a national crawl got 0.95 files a second from each CDN, and gave the rest up after `embed_wait_s`.

Now its table counts the registered domains whose files the host has served it. If those are more than its connections, and the host has the evidence to be widened, the gate gives it that many, by tickets.
An exclusive grant with more connections would have cost no calls. But only tickets tell the gate how the host answers, and so when to grow and when to halve.

One crawl of 10,000 sites of the lab's kind `w1`, which embed 1,000 third parties, with two workers on three cores and default settings:

| after | 20 s | 60 s | 100 s | 140 s | 180 s | 200 s |
|---|---|---|---|---|---|---|
| saved, of 87,518 | 24,831 | 50,283 | 60,501 | 75,610 | 85,655 | finished |

The 312 that failed were on the parties that the lab makes dead. The time is that of growing by one connection a second. `go test ./internal/gate -run EachOfItsSites` has the same on a simulated clock, with a crash.

The count is lost with the holder, and is made again as files are served. A site counts only once one of its files has been served, so sites with very many files each widen their host slowly.

`embed_wait_s` used to add up all the time in line. It now begins anew with each file that is served. A host with a `Crawl-delay` of a minute can thus keep a crawl for a minute a file, where it lost those files before.
