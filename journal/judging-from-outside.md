# Judging a run from outside

The promises are about what users and sites see, so the lab judges by their records alone. It imports none of
the system's code, and a test keeps it so. Three problems shaped it.

## How does the audit know what should be in an archive?

It must work for sites of 80 million URLs, served from several machines.

- *Configure the servers with a list of sites.* Every machine would need the same list before each run. Not built.
- *Put the description in the host's name* (`www-p200-l20.news.test`). Chosen. Servers need no configuration,
  a URL is eight bytes in the log, and the audit works out a page's links from its name without parsing HTML.

Links back to pages "already seen" could have gone to a page's ancestors, which are certainly known. But then a
small cache of recent URLs would answer nearly every seen-check, and flatter the frontier. They go to any
earlier page. The price is that a URL's depth depends on the order of the crawl, so the lab puts `max_depth`
out of reach on these sites and does not test it.

To check bodies, the audit could generate each page again. That proves that the bytes belong to the URL, but
not *which fetch* was saved. So each response carries a receipt: its line in the site's log and a hash of its body.
That one link gives the checks that matter most after a fault:

- a record under an old lease, for a request served after its successor was seen;
- a count that was higher than the number of archived pages that had been served by then. This catches an
  acknowledgement before the upload even when refetching makes up the number before the next poll;
- a request for a page that was known to be saved.

## How can politeness be judged without a tolerance?

A tolerance big enough for a busy test machine would hide a rest that is a few milliseconds short. Instead the
server errs on one side only: it takes a request's start after reading it, and its end *before* writing the last
byte. The logged interval lies inside the client's, so a slow server can only make a crawler look more polite,
and a rest that is short by a millisecond is a breach. `net/http` cannot say when the last byte is about to leave,
nor send broken HTTP, so the server speaks HTTP itself.

A request that the client gives up is the exception: the server learns of that late. Those get 250 ms. The server
reads the clock and then peeks at the socket, so a request that it logs as complete is one that the client stayed for.

## Is the lab cheap enough not to be the bottleneck?

| | measured | command |
|---|---|---|
| the standard page | 30,105 bytes, gzip 4.66 times, 50 links, 10.0% new | `go test ./lab/web -run StandardPage -v` |
| serving it | 23.7 µs of CPU, the benchmark's client included | `go test ./lab/web -run '^$' -bench . -cpu 1` |
| auditing one crawl of a million pages | 2.5 s; crawls are audited in parallel | `go test ./lab/audit -run '^$' -bench .` |

One run each, on a busy 32-core machine.

## What went wrong

A run passed, and its record, read back from disk, broke politeness 217 times. A patch had set the delay to
zero, the lab kept that as a pointer to zero, and gob saves such a pointer as none. The end-to-end test that judges
the saved record again found it, and stays.

`TestEachBrokenPromiseIsCaught` doctors a flawless record in one way at a time, and demands the right complaint for
each. `TestWhatTheContractAllowsPasses` does the opposite.
