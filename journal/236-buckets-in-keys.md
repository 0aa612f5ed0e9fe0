# 236. A frontier's keys begin with their domain's bucket

## The problem
A crawl can be divided among holders by registered domain only if each domain's keys are one range of each tree. A fingerprint began with 24 bits of its host, and a key of the scope with 24 zeros.

## The design
- The first ten of those 24 bits are now a keyed hash of the registered domain, the *bucket*. That holds for fingerprints, hosts' ids, the records of domains' usage and keys of the scope.
- The domain comes from a copy of the public suffix list of February 2023, whose digest a test pins. The list of `golang.org/x/net` changes with that module, and a running crawl would then save pages twice. That module cannot read another list, so the matching is ours.
- A flag in the checkpoint says that a frontier has buckets. Only a new frontier sets the flag. The test of the old keys has values that the release of format 12 has computed, and two frontiers that it has written.

## What failed: keys of the scope in the seen tree
Those keys had lain together at the start of each run. With buckets they lay in 1,024 places of each run, and every batch needed them all before it could admit a link. So they now have a tree of their own.

`BenchmarkBillions -big.hosts 4e6 -big.for 30s` takes over a billion URLs with an empty disk. These are new URLs a second in each 10 s, in one run each on a crowded machine. Its store makes a whole table up for each piece that is read, which makes the second row worse than a real store would.

| keys | first holder | second holder |
|---|---|---|
| without buckets (`-big.buckets=false`) | 311; 5,347; 9,075 | 1,397; 24,980 |
| buckets, scope in the seen tree | 580; 0; 0 | 0 |
| buckets, scope in its own tree | 1,404; 6,868; 17,232 | 7,878; 17,291 |

## What it costs
`BenchmarkGrow -grow.urls 1000000 -grow.steady 2s`, old and new in turn:

| hosts | µs for a new URL, before | after | bytes stored for a URL, before | after |
|---|---|---|---|---|
| 1 | 8.1; 9.0; 7.9 | 8.0; 8.3; 8.5 | 70 | 69 |
| 20,000 | 17.1; 15.0; 19.5 | 22.9; 15.5; 15.4 | 131 | 123 |

A one-site crawl loses nothing, since a host's keys have always shared 24 bits, and no part of the frontier assumes that keys are uniform. `BenchmarkFingerprint` shows 90 ns for a link to the host of the link before, as ever. A link to another host takes 250 to 300 ns, where it took 160.

`lab run national`, with its farms of subdomains and no limit for a domain, saved 62,345 pages in 65 s with buckets and 61,931 without.

## Collisions
A fingerprint still has 88 bits of its own. The odds that any two of a billion URLs of one host collide are 2 in 10^9. A host's id has 54 bits within its domain, and two hosts with one id only share a queue.

## What to watch
- The window goes round the ring of hosts' ids, so a domain's subdomains now come in together. A domain with more subdomains than the window has places can fill the window, until they are served or postponed. An independent check has shown this ([2375](bugs/2375-subdomains-come-in-one-stretch.md)).
- The tree of [kept links](234-links-out-of-scope-are-kept.md) is ordered by labels, and not by buckets.
- A key of the scope can cover several buckets, as a seed `http://gov.uk/` does under the kind `domain`. A divided crawl must give such a key to every part.
- Limits for a domain go by the present list. Where that list has dropped a suffix, one such domain spans several buckets.
