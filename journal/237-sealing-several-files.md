# 237. Several files of one crawl are sealed at once

## The problem
A crawl had one job at a time, and the leader plans twice a second. So no crawl could seal more than two files a second, and a slow store halved that.

## The options
| | verdict |
|---|---|
| The ledger takes files out of order | No. Every reader relies on sealed files being one stretch from the start. |
| The leader cuts ranges at the heads that it has seen, and holds the results until their turn | No. It would keep state that a new leader lacks, and a new leader has seen no heads to cut at. |
| **Jobs with one head work out the same boundaries** | The job with `files_ahead` 3 passes over three files, and makes the fourth. The ledger's rule is unchanged. |

## The design
- Up to 16 jobs begin together. The further ones go only to runners that no other crawl needs, and to at most half of those.
- The ledger answers `early` to a file whose turn has not come. Its worker offers the file again, for 5 s longer than the file took to make.
- A worker that gives up does not delete its file, because an earlier offer may still land. The file is deleted as an orphan when the crawl has retired. `archive.Orphans` now also finds a file that begins inside another.
- A job that is ahead makes only a full file, and leaves damage to the job whose turn it is. After a failure, the crawl has one job until one succeeds.
- A crawl without extents keeps one job. Each of its files carries on the SHA-256 of the whole WARC, which cannot be done out of order. A fast crawl has extents, and so has no such digests to lose.

## What it gains
    lab run one-giant --set cluster.workers=8 --set 'cluster.flags=[--seal-size=2MB]' --set groups.giant.site.kb=60 \
        --set groups.giant.site.latency_ms=300 --set warmup=5s --set duration=25s

Small files stand in for a crawl of gigabytes a second. When the run ended the store had 44 sealed files before the change, and 167 after it. That is one run of each, side by side on a crowded machine. The crawl saved 1,500 pages a second in both.

The three tests `TestRecordsThatAreSealedWhereTheyLie...` passed with `FAIRSHARE_SEEDS=160`, in which 85 jobs ran ahead.

## What still limits it
The next jobs begin when the slowest of the last has ended, at the leader's next plan. So the most is 32 files a second.
