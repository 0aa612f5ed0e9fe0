# The cost of a page, beside Heritrix and Wget

The aim: ten times Heritrix's saved pages per CPU-second, and twice Wget's, counting the whole cluster
and its sealing, with archives at most 15% larger than gzip's default gives.

## Side by side
`lab/peers/peers.py` runs the three in turn on the lab's standard page of 30 KB. These are three rounds
on one VM of 8 cores, with fairshare at 52267bb. The peers are measured once they are warm.

| | pages per CPU-second | archive against gzip's default |
|---|---|---|
| Heritrix 3.13.0, tuned | 126; 156; 137 | +0.0% |
| Wget | 667; 765; 767 | -0.3% |
| fairshare, folder store | 2,372; 2,866; 2,778 | +2.4% |

By medians that is 20 times Heritrix and 3.6 times Wget. Our worst run against their best gives 15 and
3.1. The peers do not do quite the same work: Heritrix also writes a metadata record for each page, and
both spend more on compression. The last column is against zlib; against Go's gzip ours is +3.9%.

On the same VM, each with a clean audit:

| | `lab run ...` | pages per CPU-second |
|---|---|---|
| HTTPS, connections reused | `cost --set groups.large.site.tls=1 --set groups.medium.site.tls=1` | 2,469; 2,614; 2,651 |
| real HTML, 17 KB a page when compressed | `real-html` | 782; 785; 701 |
| Ceph with one copy, its CPU counted | `cost --store ... --store-pids ... --set settle=15s` | 1,667; 1,824; 1,871 |

The Python manual's archive is 8.4% larger than Go's gzip makes it. These are all costs at full speed.
Polite traffic costs more for each page: `uneven` gives about 1,200, and `bench` [about 1,000](baseline.md).

## Where it goes
Shares of the workers' CPU in `cost`, from `perf record -g`, with a first draft of [our deflate](a-deflate-for-short-records.md):

| compression | links | the store's writes | the fetch | SHA-1 | delivery and frontier | waking threads |
|---|---|---|---|---|---|---|
| 25% | 11% | 10% | 8% | 8% | 5% | 5% |

Nothing but compression is above about a tenth, and two thirds of the store's share is the kernel's copy into its cache.

## Not taken
- **Reading and writing sockets without telling Go's scheduler**, to save it waking threads. We expected
  up to a tenth. Over five pairs of runs of `cost` the change was between -5% and +3%, and over five of a
  shortened `uneven` between -12% and +4%. That pays for no use of `unsafe`.
- **Leaving out `WARC-Block-Digest`**, which is optional, would save nearly 4%. It is the only digest that
  covers a response's headers, and an archive's users check such things.
- **Collecting garbage less often.** Marking was 2.5% of the CPU in `one-giant`, which is not worth more memory.
