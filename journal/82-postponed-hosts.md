# 82. Hosts that cannot be fetched leave memory

## The problem
A large crawl keeps a window of 16,384 hosts in memory. At 2d4cedb, of 400,000 hosts of which a tenth answered 503, it saved 198,198 of the 360,000 good pages, and then nothing for 13 minutes on an idle cluster.
A resting host was *set aside*: it left the window but stayed in memory, and once a window's worth were resting no other host entered. Hosts that waited at a crowded address kept their places too, and left 14% to 52% of the slots busy.

There were three mechanisms for three reasons to wait: setting aside, the parking of redirected lookups of robots.txt, and giving hosts up early when memory was full. None covered `Crawl-delay`, `Retry-After`, an address or a shared host.

## The design
There is now one. While hosts wait for a place, those that cannot be fetched may have a quarter of the window, and beyond that the ones with the longest wait are *postponed* (`partition/window.go`).
The host's URLs go back into the frontier. Its record in the hosts tree gets a time, a *line*, and a note with its trouble, its pages' tries and its robots rules. The sweep passes it by until the time is over and the line has a place.

| option | why not |
|---|---|
| a heap of ids and times in memory, as parking had | 64 bytes for each of 7 million dead hosts, and a new holder must probe them all again |
| a tree ordered by time | a second record to keep in step with the first. A host that waits for an address has no time |
| an estimated time for each host at a crowded address | an address's width changes from 8 to hundreds, so the estimate idles it or refills the window. A line takes as many hosts as it had turns in the last second or two, and 16 more |
| postponing every host that rests | a crawl with a few hosts in trouble would probe them once a lap, which can be hours |

None of those was built. The note must have the robots rules, or a host with a long `Crawl-delay` would spend each stay on robots.txt and the rest after it.

## Each change's gain
The first two rows ran on real processes, on three cores of a shared machine. The others are tests of `internal/partition` and `internal/gate` on a simulated clock, with the one change taken out.

| change | measure | without | with |
|---|---|---|---|
| postponing | good pages of 360,000, among 40,000 hosts that answer 503 | 198,198, at 2d4cedb | all in 220 s, and in 200 s in a second run, without a pause |
| the same | slots busy in the last three of five minutes of `lab run registry --set duration=300s --set warmup=120s`; the worst 30 s | 68%; 21%, at a22cef2 | 98%; 95% |
| a bound on the probes of hosts that hang (`hanging.go`) | 20,000 good pages beside 300 such hosts, on 64 slots; 9m54s would do | 23m46s | 11m53s |
| no probe at the end of a silent host's patience | requests for 20,000 dead hosts | 60,257 | 45,616 |
| a flush hands embeds over (`frontier/rescue.go`) | embeds that waited over a minute, with 3,000 hosts for a window of about 200 | 8,404 of 15,062 | none of about 10,000 |
| refusals count against an address's turns | requests a minute at an address of 2,000 sites, a tenth of them down; 400 are allowed | 64 | over 320 |

`registry` has a million hosts on addresses that cannot be widened, and 768 slots with a latency of 1 s, which is what three cores can serve. Small crawls beside it started in 104 ms at p99, and in 58 ms without it.
A run of two minutes shows nothing, since the window takes that long to fill with hosts that wait.

## Wrong guesses
- **That the window was the only place where a host keeps others out.** A probe that hangs keeps a slot for a minute, and has the same turn as a page. Sites that always answer 503 halved their address's width down to one connection,
  because in a broad crawl too few hosts count as serving to excuse them: the first run of `national` had not ended after 14 minutes. And 10,000 `Retry-After`s would have reached the worker's bound on rests, so beyond a quarter of it only the gate and the note keep them.
- **That embeds go first.** They do within a host, until the next flush, which at full speed comes within a second. A page's embeds then waited for the sweep's next lap, and a third party lost its place after 30 s like any host.
- **That a host which has had no turn for 10 s is stuck.** At a crowded address that sent hosts away between robots.txt and their first page, and up to 87% of its requests were for robots.txt. Now the front of a line stays while the line moves.
- A quarter of a window of three places is none, so the fault tests' smallest frontiers never probed a postponed host again.
- A test of the limits for domains hung in one run of five, and filled the disk. A cleaning of the queue stopped dropping what was done once the rest of its inputs was smaller than the hosts tree, and so began again for ever.
  The bug was old, but needed a large hosts tree.

## What it costs, and what is left
A review of a full window takes about 25 ms under the partition's lock, which was 6% of a giant's holder. It now comes a quarter as often while no host waits. While only postponed hosts are left, the sweep searches the tree with about a sixteenth of a core.

A crawl with thousands of failing hosts no longer gives them up early, so it waits out `host_patience_s` at its end. Dead hosts that share one address which drops packets take turns at its eight connections, 10 s each, so thousands of them delay that end by hours.
A host keeps at most 512 embeds ahead of its queue, and further ones wait their turn there. A queue of its own for each host's embeds would end that, and would replace `early.go`.

## Checked independently
A crawl of 24,000 hosts, four to a domain, had a limit of ten pages for each domain. Half of the hosts answered 503 until the others were done, and the holder was killed twice.
In both of two runs it saved 60,000 pages. The second's archive was read: ten distinct pages for each of the 6,000 domains, and no 503.
