# 83. Budgets for registered domains, and 50 million seeds

Libraries give each registered domain a budget, and a link farm makes up subdomains faster than a limit for each host can stop them. The budget must be exact through crashes, with 20 million domains.

## Where the usage lies
| option | |
|---|---|
| a map in the checkpoint | 20 million entries in each |
| ids of hosts that begin with their domain's | one read serves both, but frontiers that exist cannot change their ids, and a farm would fill the window as one arc of the ring |
| counting only while a limit is set | a limit that `PATCH` sets must count what was saved before, as those for hosts do |
| **a record in the hosts tree, which is added to without being read** | chosen. Crawls without such a limit never read it |

The record is in the same commit as the pages that it counts. With a limit, the loader reads it when the domain's first host enters the window, and that host's links wait meanwhile.
Those reads are scattered. They took about 0.4 ms for each domain while a list of seeds was being read, when the tree has most runs. Nothing keeps a host near its domain in the tree, since `www.` and the bare name already lie apart.
At first the partition asked the frontier twice in one step whether the usage was known. If the loader finished in between, the host was held in no line, for ever: in 22 of 91 runs of one test on four threads, and in none of 180 since.

A farm's frontier is bounded by the links of the pages that its budget allows. Those links are dropped without a request, not even one for robots.txt.
As at a host, a limit on bytes lets only as many links be open as could each have `max_body_bytes`. In the test, two farms of 400 pages take 5 s under a limit on pages, and 75 s under one on bytes.

## The report
The index has a total for each domain, as for each host. A table from before format 8 has none, so its domains are added up from its hosts, 65,536 at a time. Rewriting those tables would have needed a job for every old crawl.

## Seeds
Only the bounds had to change. One run, on a busy machine: a list of 50 million seeds took 72 s to upload, in 94 MiB of the coordinator. Its crawl saved its first page after 1.8 s, and had read 20 million seeds after 967 s, where we stopped it.
The worker then had 306 MiB, and at most 381 MiB, of its 512. That is about 21,000 seeds a second, where `BenchmarkReadList` alone takes 7.6 µs for each. Links and embeds wait until the list is read, so the longest costs them about 40 minutes.

## The lab
A site with `registry` has a domain for each host, and the national target's proportions of dead and failing hosts, shared addresses and farms. `lab run national` crawls 40,000 such domains with third parties to the end, and kills the holder twice.
It saved 346,230 pages in 532 s with a clean audit. It takes any size up to 50 million domains, but begins from seeds: the made-up seen-set of the frontier's benchmark needs that package's internals, which the lab does not import.
At first all hosts that drop packets had one address, and the crawl's end waited for their turns there. They now have 250.

## Checked independently
Three link farms with redirects ran on a real cluster, once for each case, and the holder was killed in each. A limit of 1,200 pages gave exactly that many of each farm, each with its embed.
So did a limit that `PATCH` set after a crash and then raised. A limit of 300 kB, given on the command line, gave 307 kB of each. No defect was found.
