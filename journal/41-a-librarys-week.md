# 41. Seeing an archive, and shipping the program

## The problem
We tried the system as a new user would. It made a WARC, but gave no way to look at it. It counted links out of scope without saying where they led.
It could only be built from source, and the renderer's systemd unit had never been run.

## Replay is another program, in another origin
Archived pages run strangers' scripts, and the dashboard's origin holds a token. ReplayWeb.page is also under the AGPL. So we link to a copy of it, and ship none.
It runs in the browser and reads by `Range`, so a coordinator only serves bytes, as it did already.

A download link was not enough, for three reasons that we found by reading the viewer's code and by retrying a crawl:

| a link to the WACZ | a link to `replay.json`, which we chose |
|---|---|
| It expires after 15 minutes, and the viewer reads each page only when its user gets there | It lasts 12 hours. Downloads keep their 15 minutes |
| Its path has no extension, so the viewer begins to download all of it to guess the format, and calls the collection "wacz" | The list has an extension and a title |
| A retry's WACZ may be one picture, without the page that shows it | The list names the retry's WACZ, and those of the crawls that it retries |

The links in the list expire with the list's own, so nobody can prolong them. They name one version, so a running crawl does not move under the viewer.
We did not keep links short and renew them: the viewer has no token to do that with, and must not get one.

We pressed *View* in Chromium, with ReplayWeb.page 2.5.3 on loopback, and looked for each page's text. The machine was busy, so the times are rough.

| | pages that replay | the first appears after |
|---|---|---|
| the seven real programs of `scripts/sites.sh` | 91 of 91 | 2.1 to 4.6 s |
| the same, crawled again with deduplication | 91 of 91 | 1.5 to 3.1 s |
| a crawl of 300,000 pages | the 3 that we tried | 12.9 s |

`FAIRSHARE_REQUIRE_TOOLS=1 go test ./internal/coordinator/dashboard -run Tutorial` repeats this on the tutorial's site. We have not tried the public copy, which we could not reach.

**A wrong guess:** that a retry's good copy would replace the broken one in replay. It fills holes, but the viewer stays in the current page's WACZ for as long as that has the URL.
A saved 503, a 500 and a truncated page all came up broken by their links, and whole by *Find a URL*. The cure is to leave them out of the older WACZ's index, which
would make one crawl's export depend on a later one. We have not built that, and the retry's page says so.

## Hosts out of scope
| option | why not |
|---|---|
| parse saved pages again when someone asks | it puts a parser of hostile pages into the coordinators, and sees only a sample |
| put the hosts into each record's index entry | every page pays in bytes, for ever |
| **a list of 16 in the crawl's position** | chosen. Every commit rewrites it in the ledger: about 30 bytes a host, and 1.6 KB at worst |

The list is kept by Space-Saving, so it has a fixed length and its counts are lower bounds. Misra and Gries's simpler rule can empty a list, which would look like a crawl that left nothing out.
`BenchmarkPage` in `web/capture` showed no cost beyond its noise (the standard page: 295 to 338 µs before, 292 to 305 after). We have not measured the ledger under load with full lists.
A crawl with seed lists decides its scope later, in the frontier, and reports no hosts from there.

## What a librarian stumbled on
We followed the tutorial as a tenant, and looked at every page.

- A retry had the name of its crawl, and no warnings. It looked like the mended archive, so one would delete the other and lose nearly everything. It now says what it is.
- *Retry* was offered when nothing had gone wrong, and the warning said "crawl them again". It now stands under the warnings, whose advice names it.
- *Find a URL* listed an unchanged page twice, as the revisit and as its original.

## Releases
GoReleaser builds the archives and the package from one short file. The package enables and restarts nothing, since a node needs its secrets first, and a cluster is upgraded in a certain order.
We expected the renderer's unit to fail, as `DynamicUser` restricts much and the renderer makes namespaces. It worked unchanged. [The report](../lab/reports/release.md) says what was tried, and what could not be.

## Bugs that were found later

### L8: the command line destroyed or corrupted the user's files

| how it showed | cause | fix |
|---|---|---|
| A command that was repeated while its site was down replaced a good archive by an empty one | It saved before it judged | A crawl that did not finish, or saved no seed, is written beside an existing archive |
| With `2>&1 \| tee log`, Ctrl-C wrote no archive, and `up` left its nodes running | Ctrl-C ends `tee` too, and the next message raised SIGPIPE | The signal is caught |
| Two downloads to one name, or one that resumed after a power cut, exited with 0 and a corrupt file | The part had no lock, and its length was trusted | The part is locked, and kept only up to its last sound gzip member |
| `-o LINK` replaced the link, `-o /dev/stdout` got a line of text after the archive, and a private file became readable | The name was taken as it was given | Links are followed, standard output is recognised, and the mode is kept |

Two small things went with it: `--json` escapes the control characters that it passed to the terminal, and the progress line says when a crawl waits for a full disk.

**Tests:** those in `internal/cli/output_test.go`. `TestCrawlFromSubmissionToDeletion` used a part of zeros to see that a download resumes, which was the bug itself. It now marks a byte that no checksum covers.

**Cost:** resuming unpacks the part once.

Checked independently by reading it for links, pipes and parts, and by undoing the spare name, the lock and the check of a part, each of which a test noticed.

### W9: behind a 301, the command line reported changes that it had not made

With `http://` in `FAIRSHARE_URL` and a proxy that redirects to https, `delete`, `set` and `crawl --detach` exited with 0, and nothing had changed.
After a 301, 302 or 303, Go's client repeats any call as a GET, and the answer to that passed for the change's. `fairshare status .` was redirected to the list, and panicked.

The client now follows no redirect that changes the method, and its error names the address to use. It sends no path that a server would redirect to another call.

**Test:** `TestNoChangeIsReportedThatARedirectHasTurnedIntoARead`. **Cost:** none.

Checked independently by reading it for other redirects, and by undoing it, which the test noticed.

### real 6: the dashboard excluded a pattern that had not been entered

**How it showed.** With the page's calls delayed at random by up to 0.9 s, `TestLibrarianArchivesASiteByKeyboard` failed in 1 of 15 runs.
It had entered one pattern and typed another for a preview, and the second was excluded.

**The cause.** The form first read the crawl's list, and only then its own field, which could have changed meanwhile. An exclusion cannot be undone for URLs that were queued.
Reading the code showed two more races. A preview that was abandoned between its head and its body threw an error, which fails any test of the dashboard.
And a test could press Enter in a form that was still busy, and so ignored it.

**The fix.** The field is read when it is entered, and an abandoned preview throws nothing. The tests wait until a control's form is not busy.

**What shows it.** `TestTypingOnWhileAnswersAreLateExcludesOnlyWhatWasEntered` shows both faults of the page.

**The cost** is none.

**The form for signing in** had the same race: it read its field again after the token had been checked, and kept that. It now reads it once.
`TestTypingOnWhileSigningInKeepsTheTokenThatWasChecked` failed 3 times of 3 without that fix, and passed 30 times of 30 with it.

**Checked independently.** The test of exclusions passed 30 times of 30 under the race detector, and shows both faults with the old script. Only the form for signing in also read a field after a wait. `focus` waits longer than it did, and checks no less.
