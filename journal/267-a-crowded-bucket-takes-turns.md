# 267. A crowded bucket takes turns with the rest of the ring

**The problem** was [bug 2375](bugs/2375-subdomains-come-in-one-stretch.md). All hosts of a domain lie in one bucket, so the window took 60,000 subdomains in one stretch while other domains waited.

## Options
| option | verdict |
|---|---|
| A position in each of the 1,024 buckets, taken in turns | Not built. The window's hosts would lie in 1,024 places of every tree, and a large frontier relies on their lying together |
| **A quota for each bucket in each round** | Ordinary buckets stay below it, and are read as before |

The quota is an eighth of the window, or four times the mean bucket if that is more. Where the sweep goes on in a crowded bucket is not stored, so the format is unchanged.

## Numbers
The test has 18,000 subdomains of one domain and 2,000 other domains. This is the longest stretch of subdomains for which another domain waited, in one run before and in three runs of each of the others.

| without buckets | before | after |
|---|---|---|
| 341 to 346 | 17,645 | 336 to 349 |

We did not repeat the run with real processes that found the bug.

## A wrong guess
The old test measured the longest stretch of any kind, and would fail even now: once the other domains are done, only subdomains are left. It now counts the stretches that another domain waits for, and allows a tenth as many. It leaves out the domains that share the crowded bucket, which lie at random places among the subdomains.
