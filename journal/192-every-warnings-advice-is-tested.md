# 192. Every warning's advice is tested

## The problem
The project promises that each warning's advice gets the missing pages, or says that nothing helps. Many of the 53 warnings had a test that the warning appears, and no test of the advice. Nothing made the author of a new warning write such a test.

## What was built
- `internal/faulttest/advice_test.go` has a table of cases on the simulated clock. Each case checks that a crawl warns and lacks a page, takes the advised step through the API, and checks that the page is saved. Each case runs as a plain crawl and as a crawl with `only_new`.
- `internal/lint/advice_test.go` names the test of each warning, and fails if a warning has none. The lint checks only that the named test exists. A second list names the further steps of advice that no test follows.
- The advice now says what is missing, and then what to do. `address_refused`, `headers_not_sent` and several others had left out the retry or the new crawl. `not_rendered` had named four causes and a remedy for only one.

## What the tests found
In a plain crawl, every tested step worked. Under `only_new`, four did not ([bug 2050](bugs/2050-advice-that-did-not-work.md)).

| option | for | against |
|---|---|---|
| A watch fetches a page again if its settings have changed since the capture. | The user has nothing more to do. | Each capture would have to record the headers, session, cookies, clicks and posts that made it. A renewed session would fetch a whole site again. |
| The advice says to crawl once without `only_new`. **Chosen.** | One rule covers every warning. | The user pays for one whole crawl. A user who changes only the schedule sees the warning vanish while the hole stays. |

## Wrong guesses
- A seed that answers 500 seemed to hang its crawl. The crawl waits `host_patience_s`, an hour, as the manual says.
- A session's cookie seemed to leak to a subdomain. The crawl's scope was `domain`, which trusts subdomains.
- A picture that needs the seed's session was meant to provoke `url_blocked`. The crawl got the picture unaided, so that step of the advice still has no test.

## An independent check of the ledger's calls
[Entry 189](189-the-ledger-is-divided-by-subject.md) made a user's `Call` an argument. No call had lost its token or key. On a real cluster, retries, seed lists, uploads, edits, deletions and schedule changes each got 401 with a revoked token, and took effect once under a repeated key.

A `Caller` that was built afresh still had a nil `Call`, which the ledger takes for its own work. Now only `httpapi` builds callers, and a caller holds `ledger.ReadOnly()` until the mutation guard gives it a `Call`. A lint keeps handlers from building a `Caller`. The ledger still accepts a nil `Call`, because the simulations call services directly with one.

## Tests that were replaced
None.

## The further steps
Thirteen further steps of advice had no test at first, and a list in `internal/lint` named them. Each now has a test, and the list is gone. One step was wrong. A seed at the host of a POST has it sent only if that host has the page's own registered domain, and the advice now says so.
