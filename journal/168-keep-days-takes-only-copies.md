# 168. `keep_days` takes only copies

## The problem
`keep_days` had one exception to its rule that a body goes only if a later capture has the same. It thinned out the editions of a front page or feed that differed only in teasers. Telling a teaser from news took 490 lines, with lists of attributes, of tokens' names and of ways to write a date. Bugs 221, 270, 275, 280 and 286 all came from that exception, and each fix kept more editions. Entry 144 already expected that no real front page was thinned any more.

## Options
| | result |
|---|---|
| Keep an edition if a neighbour has more or fewer links | [Tried](experiments/221-count-the-links.patch). It stops the thinning of a growing list, and still guesses |
| Drop the exception for editions | 221 ends. A `robots.txt`, an embed's error page and a refusal before a whole capture still go without a copy |
| **Drop every exception that takes a body** | Chosen. The rule is one sentence, which a user can check with `/cdx` |

The other three exceptions were guesses too. A site can serve a whole article with a 403, and a past `robots.txt` is the only evidence of why a run left pages out.

What still goes without a copy has no body from a site: failures, empty errors, and the false aliases of old releases. A redirect needs the same digest now, besides the same target.

## Cost
Every changed front page and feed stays. At 96 runs a day and 50 KB that is 1.8 GB a year for an outlet, beside 20 GB for 20 daily articles of 2.8 MB. These figures are computed, not measured. An error page with a request's id in it stays each time.

Nearly every run of a watch now keeps something, which made [its mark in the ledger](169-marks-of-pruned-runs-retire.md) urgent.

## Tests that were replaced
All are in `internal/faulttest`, and each demanded that a body goes of which no copy stays.

| test | now |
|---|---|
| `TestKeepDaysTakesRepeatsAndTheEditionsOfAFrontPage` | `…RepeatsButNoEditionOfAFrontPage` wants all four editions, and still one copy of the article |
| `TestKeepDaysTakesAnEditionOnlyIfItsTeasersAreInPagesThatStay` | `TestKeepDaysLeavesEveryBodyThatNoLaterRunRepeats` wants every version of six kinds of URL, and some copy of each gone |
| `TestKeepDaysTakesAPageWithAnErrorsStatusOnlyIfItIsRepeatedOrHasPassed` | `…OnlyIfItIsRepeated` wants the 403 beside the later 200 |
| `TestOutletsAreWatchedThroughCrashes…` | wants every edition in order, and no copy between two others, in place of two front pages |

The tests of `teasers.go` and `pieces.go` went with their code.

An independent check compared each of these with the old test. Each old assertion demanded the loss of a body without a copy, and each new one demands both that every version stays and that some copies go.
