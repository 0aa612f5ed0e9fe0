# 63. The changed tests, checked

Format 7 changed rules that the judges enforce: a HEAD is no refetch, a token outlasts a convening, a redirect is held, and a revisit says that it is truncated.
A judge that learns an exception can lose more than that. So each change from 2d4cedb to 01e99dc in the fault tests, the lab and the tests of `ledger`, `partition` and `gate`
was checked independently, and so was the code behind it. The fixes below came from that check, and have had none themselves.

## Judges that had become weaker
| | what passed | now |
|---|---|---|
| the model of a head | It took each new epoch's token and holder on trust. A holder that loaded its partition under an earlier epoch's token passed all 30 seeds of restores that undo hand-overs, although it committed other pages under the same numbers | Through all epochs, a token has one lease and one series of commits. That bug is among the planted ones |
| `lab/audit` | Each fault of a run excused two HEADs at every host, even if it came later | Only earlier faults do |
| `lab/promises` | The answer to a HEAD could stand as a page's record | It cannot |
| the property test of ranks (new) | Its redirects were never held | They are. It passed 600 seeds at once |

## What is as strict as it was
No file of `lab/workloads` changed. No judge was loosened for held redirects. A revisit must have `WARC-Truncated: length`, and a whole response must have none.
The tests of trouble that now refuse HEAD keep their bounds, and sites that answer it may lose half as much.
The witness's deleted tests were of spares and of epochs that open on a full store, which are gone, or showed what is now a limit. A seeded test in which any upload may land late replaces them.
The test of a stalled download now stalls at another place in each try, since two that break alike are taken for the site's answer. Its assertions are the same.

| planted bug | caught |
|---|---|
| no rest follows a HEAD; a HEAD asks for the page that failed | both in seed 0 |
| a new gate does not wait to relearn | after 29 runs |
| tokens stay as they were when the coordinators convene | after 34, by the new check |
| a partition is loaded under a token of an earlier epoch | after 43, likewise |
| a URL is tried again before its host has answered another | after 49 |
| a holder goes on from a head that lacks a seal | after 147 |
| a lease that a restore brings back keeps its hosts | **not in 359 runs.** With `FAIRSHARE_SEEDS=400`, seed 97 showed it, so CI's seeds are unlikely to |

The first row was planted by hand. For the others, run `FAIRSHARE_PLANT=1 FAIRSHARE_SEEDS=16 go test ./internal/faulttest -run Planted -v -timeout 0`. Without a bug, those seeds pass.

## Real processes
Three short runs of `lab/promises/check.sh`, on three cores of a busy machine. None had `--strict`, or judged shares.

| arguments | result |
|---|---|
| `--calm 10 --storm 100 --seed 63`, at 8317b10 | No breach, with 16 HEADs. `--doctor` caught both forgeries of HEADs |
| `--with all --calm 10 --storm 100 --seed 64`, at 54f7766 | **Promise 13 was broken:** a crawl that embeds a shared host took 5.3 times as long as alone, where 5 is allowed. Among faults, 4 of 213 starts took over 2 s, all during a restore |
| `--with third-party --calm 50 --storm 1 --seed 64`, at 01e99dc | No breach |

The third was to find the cause, and does not replace the second. That judge wants only a crawl's start to be free of faults, and after so short a calm the crawls ran into the first cuts and freezes. That is the likely cause, but is not proved.

## Defects
Each has a test that failed before its fix.
- **A check of cookies was never saved, even if it was a page.** If `/` led to `/home`, which set a cookie and led back, the crawl lost `/home` and all behind it.
  Such a URL now returns to the frontier under a second key. A first version did so for a link to any check. But a saved check is lost to the pages that still need it, so a link counts only if a seed has passed the check.
- **A retry fetched the whole site again once its first crawl was deleted.** That crawl's pages were kept, but workers were told that it was gone.
- **Replaced coordinators could answer for ever.** See below.
- **Secrets were encrypted in one write, and the wipe of the old bytes was asked for in another.** A leader could die in between.

Still open when this was written:
- With `"robots": "links"`, a URL that was refused as a link is not fetched when a page later embeds it, since a page's rank covers an embed's.
- A link to a check that no seed has passed is not followed, and shows only in `skips`.

## The limits under "Stored data", and late changes
| limit | outcome |
|---|---|
| replaced coordinators | **Refuted.** Successors called for only a second. If the network healed later, a set that was cut from the store went on answering, and confirmed changes. They now call until they are answered. The limit had also left out that changes are accepted |
| a proxy that turns | It stands, but its reason went too far: a multipart upload does depend on state in the store. The bytes reach the wrong one all the same. This was reasoned, and not tried |
| a change while the store is away | It stands, and is wider than it said: a store that is full, or over a second slow, counts too |
| a crawl that is made again; both copies of the last object; a wrong bit in format 2 | Reading the code gave no refutation |
| a late change without a key | It stands. The command line and the dashboard send a key with every change that can undo another. A cancel has none, and needs none |

## Wrong guesses
A holder's cache of its own index cannot outlive a restore wrongly, since it holds only what was witnessed. Format 6's inventory is misread at the upgrade, but after a restart the gate assumes a rest at every host.
