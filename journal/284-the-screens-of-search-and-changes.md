# The screens of search and changes

## The problem
Search and changes had an API and nothing else. A librarian could not use either, and a visitor could find a page only by its title.

## Choices
Nothing here was measured. The screens were judged from their pictures, at 1,200 and 360 pixels.

| question | options | choice |
|---|---|---|
| Where are the public's hits? | `P/search`, as HTML if `Accept` asks for it; or an address of their own | `P/find`, and likewise `P/changed` and `P/compare`. `P/search` is promised as JSON, also to someone who tries it in a browser. Each page calls the function behind the JSON, so it cannot show what that hides. |
| What does a private hit's title open? | the hit's `link`; or a link made at the click | One made at the click. The hit's link expires in an open tab, and shows a withheld crawl only to a browser that is signed in. So a hit now names its tenant, which the operator needs for that call. |
| How does a terminal mark words? | colour; or «marks» | Marks. They survive a pipe and an e-mail, and the program then writes no escape at all. A test can so demand that none comes out, whatever was archived. |
| Where does *Ignore this line* apply? | the collection; or the page's host | The host, by default. "Total: 12" may be a counter on one site and a budget on the next. The dialog shows the pattern, since numbers are widened and words are not. |
| What do `watch --within` and `--ignore` change? | the collection; or the seeds' domains | The domains. A second watch in the collection would otherwise replace the first one's selector. |

Only the longest entry of `watch.sites` applies to a page. So a line that is ignored for a host is also added to each entry below that host. Otherwise the button would do nothing on just the pages that have settings.

## Running a schedule now
Moving the schedule's due time to now would have reused the leader's loop. But the call must answer with the crawl, and a paused schedule is never due. So the run is admitted like a user's crawl, in the transaction that notes it in the schedule.
It is refused while a timed run has its name and is not yet made. After a restore, users may have seen that run, and a run by hand would have had it skipped.

## Wrong guesses
- The first test expected each word of a phrase to be marked by itself. A phrase is one mark.
- *Ignore this line* first ignored both lines of a row. A picture showed a clock beside a new sentence about dogs, which that click would have hidden too. Now each line has its own button, and the diff sets a line beside the one that has most of its kept words, and no longer by position.
- One more tab pushed the operator's *Sign out* onto a second line. Only a picture showed that.
