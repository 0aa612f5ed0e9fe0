# 432. A download names the edition of its collection

## The problem
A crawl's download has a version: the length of its WARC. A collection's had none (bug 4803). wget resumed it into another file. And a download that takes 16 to 20 s to plan had not begun after 150 s, beside a small crawl every 1.3 s.

## Options
| option | why not |
|---|---|
| Put the ETag into the link | It is known only after the plan, which may take minutes. And it does nothing for the download that never begins. |
| Store the list of crawls, and name that | A read would write to the store, and something would have to delete the lists. |
| **A time, and a digest of the crawls that had ended by then** | Chosen. Any coordinator finds the same crawls, or sees that it cannot. |

With that, the same download of 30,000 pages took 19 s beside crawls of its own collection, and 25 s beside those of another. That was one run, on four cores of a shared machine.

A link whose edition is gone is refused even without a `Range`. Serving the latest would be kinder, but lifting a block brings an edition back, and a download that began in between would then be resumed into another file.

## Wrong guesses
- A member's `ended` seemed to be when it joined. For an import it is the date of the last capture, so a new import fell into every old edition. Members now also have `imported`.
- Imports first used editions throughout. But an import's WARC must begin within 2 s on a slow store, and naming an edition took 11 s in that test. An early output keeps its tag of the collection's state, and its address names that state.

## What remains
The links that `replay.json` gives to ReplayWeb.page have no edition. They last 12 hours, and any deletion in the collection would end them.
