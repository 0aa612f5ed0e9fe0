# 491. Why a list of 20 million seeds was slow

## The upload
It took 50, 230 and 275 s [on separate machines](370-where-the-time-goes.md#one-crawl-of-20-million-seeds), the last on under a tenth of a core.

**Both of our guesses were wrong.** It was neither small receive buffers, nor the cost of giving way to the network. A tenant has [a minute of work saved up](33-no-tenant-can-hurt-another.md) for uploads, and then gets a tenth of a core.
The list needed 34 s or more, and the time between two reads all counted as work. So a coordinator that lost 40% of its CPU used the minute up, and each further second took ten.

| option | |
|---|---|
| a larger part of a core for each tenant | weakens the bound for hostile uploads |
| count the thread's CPU time | ties the upload to one thread, which must then be woken after each of its waits |
| **do not charge for known waits, and parse faster** | chosen |

An upload no longer pays for its waits for the store, nor for others' turns. The parser spent its time in Unicode's tables, in a pattern that any hyphen set off, and in growing buffers.
By itself, `go test ./internal/store/seedlist -bench Write` went from 1.69 to 0.84 µs for a URL, and from 2.13 to 0.98 for a bare name, in one run each. Unpacking and packing the text, which is the floor, take 0.17 of those.

These are uploads of 20 million seeds by a tenant to `fairshare up`, all on one core of a crowded machine. A busy loop on that core stands for a busy host. Another tenant listed its crawls ten times a second.

| | ecf4331f | now |
|---|---|---|
| alone, in turn | 53, 34, 36 s | 31, 22, 22 s |
| the other tenant's calls at p99 | 23, 21, 20 ms | 25, 27, 22 ms |
| beside one busy loop | **246 s**, in one run | 64, 48, 46 s |
| the other tenant's calls at p99 | 22 ms | 34, 33, 30 ms |
| beside two | | 69 s |

The other tenant waited less beside the old upload, which mostly slept. We did not time the two changes apart on the real program. At full size the upload now took 40 s, in one run.

**Left.** Time that the kernel or the VM's host takes away still counts as work. So 50 million seeds can still use up the minute on a busy coordinator. One upload uses one core.

## The reading
Each part of a divided crawl reads all seeds, and follows no link until it has. For each it made the key in the scope, and only then found that another part keeps that. Now it first looks at the seed's domain.

    go test ./internal/partition/frontier -run xx -bench ReadList -benchtime 1x -list.seeds 3000000 -list.parts 64

Side by side, a seed took 0.75, 0.70 and 0.62 µs, and had taken 1.73, 1.58 and 1.39. Our first rule of which seeds to pass over was wrong for hosts such as `www.a..`, which its property test found.

**Left.** Each part still reads about 900 objects one after another, and unpacks them all. Lists that are stored by domain would end that, but change the order of the seeds.
