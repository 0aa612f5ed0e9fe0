# 167. Pages that are new only in their pictures, and errors that are added as seeds

## A calendar that never ended
An independent check crawled an empty calendar whose pages each embed a preview picture that the site draws from the page's title. A new name made the page fresh, and new bytes paid its family back. The crawl never ended, and never warned.

| option | why not |
|---|---|
| Ignore a picture whose URL echoes its page's | A picture of the day does that too, and a digest echoes nothing |
| Compare the pictures | It needs a threshold of similarity |
| Never count a preview | A gallery whose script shows the picture, and names it only in `og:image`, would be cut |

What was chosen has two parts (`novelty/pictures.go`):
- **A preview, which the page does not show, does not make its page fresh.** Its bytes still count as a find, except on a calendar's barren page. So the calendar ends like any empty one, and that gallery goes on.
- **If the page shows the picture, no crawler can tell the calendar from a gallery without captions.** The crawl goes on. It warns once a site has had 150 such pages in a row, the allowance of a pager, if they lead on from each other. Any page with new words ends the row, so real sites rarely warn. Pages to which one index links never do.

Pages that are new only in their pictures no longer make their folder calm, since only a page that is read can be counted. Such galleries cost a sketch for each page.

## An error that was saved twice
Bugs [604](bugs/604-pending-never-fetched.md) and [661](bugs/661-added-seed-not-fetched.md) chose to fetch a URL again when a user adds it as a seed after it has gone wrong. If its error was saved, the archive then had the URL twice, against the promise of exactly once. Now only a URL without a response is asked for again. A saved error stands and is warned of as a seed's, and the advice is a retry.

## Tests that were replaced
`TestASeedIsFetchedEachTimeThatItIsAddedUntilABotFilterLetsItThrough` and `TestAnAddedSeedIsFetchedAlthoughItWasNotFoundBefore` wanted the second capture. `TestASavedErrorThatIsAddedAsASeedIsSavedOnceAndARetryGetsIt` wants one, and follows the advice.

## An independent check
The replaced tests wanted the second capture, which the promise of exactly once forbids, and the new one is as strict. With real processes, a saved 403 or 404 stayed one record when it was added twice as a seed, in another spelling, or behind a redirect.

Of 25 shapes of an empty calendar, all either ended or warned. Eighteen galleries of 400 pages without captions were saved whole.
