# 321. Format 14 on an idle machine

The work on parts and on the leader had been measured only on crowded cores. These runs are from a VM of 32 AMD EPYC cores that ran nothing else. The two sides of each table took turns, three times. Every audit passed.

## Does a divided crawl use more workers?
    lab run cross-linked --set groups.giant.site.hosts=110000 --set cluster.workers=12

| pages a second, from submission to the end | 4 workers | 12 workers |
|---|---|---|
| b210c05, whole | 2,908; 3,092; 3,147 | 3,636; 3,870; 3,644 |
| b36aeec5, divided | 3,664; 3,729; 3,772 | 6,550; 7,037; 6,497 |

Each of twelve workers saved only 57% to 63% of what each of four did. But that crawl lasts for 20 s, of which about half goes to reading the list and to the tail. So we repeated the test with a longer crawl, at 1f520e65:

    lab run divided --set groups.giant.site.hosts=400000 --set cluster.workers=12

| | 4 workers | 12 workers | each of twelve, against each of four |
|---|---|---|---|
| first pair; the host was short of CPU for the four | 3,127 | 8,903 | 95% |
| second pair | 3,816 | 9,286 | 81% |
| third pair; the host was a little short for the twelve | 4,162 | 8,475 | **68%** |

The medians give 78%, where the aim is 75%. Between the list and the tail, twelve workers saved 10,000 to 13,300 pages a second. Both sizes used about the same CPU for a page.

## The leader with 1,000 workers
This is `thousand` without its lost rack, cut to 30 s after its warm-up. So it says nothing about shares or recoveries.

    lab run thousand --set warmup=75s --set duration=105s --set drain=1s --set 'faults=[]' --set judge.share_5m=0

| | b210c05 | 2f5050c2 | aim |
|---|---|---|---|
| the leader's cores | 2.73; 2.39; 2.39 | **2.31; 2.11; 2.15** | 1.2 |
| a start at p99, ms | 1,010; 198; 131 | **532**; 155; 119 | 250 |
| a status call at p99, ms | 655; 344; 45 | 212; 32; 36 | 250 |
| pages per CPU-second | 143; 170; 173 | 177; 181; 180 | |

The host was short of CPU during the first pair. The leader takes a tenth less, which is far from its aim.

## Checks on a crowded machine
One run of `.ci/run` shared its cores with other work, at a load of up to 500. Eight tests on a real clock failed in it, most of them by waiting in vain. One found too low a `discovered` after a cancel, which we did not trace. We stopped that run. Its two failures in the README's command were real: [2810](bugs/2810-connections-to-a-silent-gateway.md), and a test of splits whose premise depended on the scheduler.

A later run passed in 19 min 29 s. The one after it had new recorded costs, and failed two tests with a 503 because Ceph had not confirmed a change in time. Its cores had a load of about 90. The upgrade tests then ran six clusters on that Ceph at once, where they had run three, which is the likely cause.
They now take one release at a time again, and wait until the earlier release serves a cancelled crawl's archive. The real lane also leaves more room. That makes CI slower, and was not timed.
