# 67. The gate remembers a minute

`delay_ms` may be a day, and the gate kept each such rest for all crawls: through the crawl's end, in notes of their own, and through lost leases. That took `ended.go`, a queue of slow tables, a special end in claims and three bounds.

Now the gate keeps at most a minute of a crawl's own delay, and all of a `Retry-After` or of the operator's limit. An open table keeps the remainder for each host. From holder to holder the crawl commits a single time, for which the next waits at all hosts.

| the last holder | the next one waits a delay from |
|---|---|
| gave the crawl up itself | its last request |
| was lost while it waited for such a time | the same time, so a series of crashes cannot keep the crawl waiting for ever |
| was lost otherwise, or is of format 7 | its own start |

A time for each host would spare a resumed crawl of many hosts up to one delay, but would put them all into the log.

What is given up: crawls that all have delays of over a minute each keep their own, but together they leave a host only a minute.
