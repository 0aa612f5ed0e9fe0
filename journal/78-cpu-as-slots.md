# 78. CPU is divided like slots

Workers that share cores, and have to wait for them, offer fewer slots together. The leader divides those by weight, as ever. This replaces [the brake](42-short-of-cpu.md).

## The problem
The brake limited each giant by its own holder's waits. It ignored weights, and [a mild shortage could leave a giant 1% of its share](30-turns-and-addresses.md#how-low-a-giant-falls-when-cpu-is-short).
In a severe one, a late call still aborted every request on its loan.

## The design
A worker reports its mean wait for a CPU, which cores it has, and how idle they are (`worker/cpu.go`). The rest is in `share/cpu.go`.

- **Workers with the same cores have one offer.** Holders starve for work that their neighbours begin, so a worker's own offer cannot help it. One offer for the whole cluster would let one machine slow all.
- **Short waits count only while the cores have under 8% of idle time.** That tells bursts from a shortage, which waits alone could not.
- **The wait that is borne grows as the offer falls,** from 25 ms to 125 ms. Otherwise waits that fewer slots cannot shorten would take all slots away.
- **The offer changes at the pace of the requests,** since they cost most when they end. It rises ever faster while cores are idle.
- **Crawls of one connection are spared, and a crawl of costly pages is served by its CPU.**
- **A worker that is starved alone** gets an offer of its own, and loses its crawls.
- **A starved worker's lease and loans last 9 s.** Requests begin for no longer than before, so a late call stops new ones and aborts none. It also commits only every 4 s. If it dies, its crawls wait for those 9 s.

## Runs
All ran on a shared machine, whose other work sometimes took these cores. Each row is one run. A giant's *part* is its slots, as a part of what its weight is due of all giants' slots. The brake is a22cef2.

*Mild* is 12 workers, six giants and 200 polite crawls on one core, which is about 90% busy. A neighbour takes the core for 0.1 s three times a second, and for 2 s twice a minute.

| mild | answers a second | the giants' parts | start p99 |
|---|---|---|---|
| five minutes: the brake | 590 | **53%** to 196% | 0.9 s |
| five minutes: offers | 551 | **98%** to 102% | 1.0 s |
| with a giant of pages 75 times as large: offers | 458 | 121% to 125%, and 46% for that one | 1.0 s |
| and that giant served by its CPU | 592 | 126% to 129%, and 37% | 1.6 s |
| no neighbour, and one holder stopped for 0.8 s in every 0.9: told by idle cores | 619 | 8% and 16% for its two giants | 0.3 s |
| told by its neighbours' waits, from 20 s after it began | 627 | 83% to 119% | 0.3 s |

*Severe* is `taskset -c 0-2 lab run overload`, from 50 s to 100 s. On this machine its polite crawls and idle workers alone take 0.8 to 0.95 of the one core.

| severe; each row adds to the last | answers a second | aborted a second, and from 30 to 50 s | the worst giant's part | start p99 |
|---|---|---|---|---|
| the brake | 336 | 28; 90 | 20% | 0.6 s |
| offers, laid out on few workers | 221 | 26; 176 | 76% | 5.2 s |
| polite crawls are spared | 285 | 34; 158 | 80% | 2.1 s |
| one offer for the cores, not laid out | 246 | 1; 242 | 94% | 1.7 s |
| the lease of 9 s | 215 | 0.3; 35 | 59% | 3.5 s |
| commits every 4 s | 249 | **0; 0** | 89% | 2.9 s |

The brake's run was in a quieter minute, and its workers needed a seventh less CPU without giants, so its better starts are not shown to be its merit. They are not ruled out either.

On a small `lab run cost`, on one core, seven runs each gave a mean of 1,209 pages per CPU-second just before c8a257a, and 1,166 with it. Single runs lay between 1,065 and 1,349.

## Wrong guesses
- **That the leader should say which workers keep their slots.** A loan costs its holder CPU however small it is, so we filled few workers. But as the offer shrank, giants were pushed from one worker to another, and began new requests while their old ones were open. Standing loans stay on few workers by themselves.
- **That polite crawls should bear their part.** They then last longer, and each running crawl costs CPU. With 150 workers on the core, the offer fell to its floor while running crawls piled up.
- **That idle cores show a worker which is starved alone.** On cores that were nearly busy it was never noticed.

## A giant on a large worker
A giant left its fetching to borrowers only if its holder's cores were 80% busy. In `national-day` on workers of four cores and 960 slots, the national crawl's backlog of responses filled at 67%.
It then used 650 slots of the 4,800 that it was owed. Its share followed its use, so that fitted on the holder, and no loan was ever made. Every earlier run at scale had workers of one core.
Now a crawl also sheds when it leaves its slots unused and its holder names the CPU as the reason. We changed the coordinators in the middle of that run, and it went from 770 pages a second to 1,900.

## What stays open
- When calls that keep workers alive take the whole core, no offer helps, and starts take seconds. Run fewer, larger workers.
- A real quota of a cgroup was not tried, only a worker that is stopped and continued. One that waits for less than 150 ms is not taken for starved.
- Sealing and rendering use CPU without slots, so they can only make the offer smaller.

## Checked independently
The brake's test of waits that it cannot shorten went with the brake. It asked for 90% of the visits at waits of 40 ms. Its successor asks for 75% at 27 ms, or has idle cores.
With 40 ms and no idle time, 156 of 640 slots are in use. So that case is a known bug again, as `TestWorkersLetGoOfWaitsThatTheyCannotShorten`.
