# Tries across holders

## The problem
The contract gives a URL three tries "in all". Ours lived in the holder's memory, so each holder began again. [A check](checked-the-unproven.md) saw a URL asked
11 times across 8 suspensions, and a crawl that never finished while it was resumed every 0.7 s. Our first answer was to document that, as uncommitted work may be
repeated. But a failed try does cause a commit, and the planner moves crawls on a healthy cluster, so a site could see it without any fault.

## Options
Only the last was built.

| | |
|---|---|
| Finish the retries before letting go | A suspend must stop requests within 2 s, and the backoffs alone take 3 |
| Count them in the frontier's entries | Its queues are written once, and a URL in hand is not written back |
| A new field in the log | No bound is needed. But a holder refuses a log with a field that it does not know, so [the format would rise](mixed-versions.md), and an upgrade would stop the cluster |
| **A map in the head's position** | An older holder drops it, which is the old behaviour. Every commit rewrites the head in the ledger, so it has room for 128 URLs: under 2 KB, and nothing for a crawl whose sites are well |

## What is left
A crawl that has more than 128 URLs between tries at once begins the others again when it moves, and so does a robots.txt. The backoff is not carried over.
`go test ./lab/e2e -run 'Contract/retries'` shows the rest.
