# 175. Each capture has one exact address, and no URL gets another's body

## The problem
One link of 14 digits had to mean two things. A person who cites a capture wants that very record. A page that is replayed wants the best copy of each embed, and asks with the same 14 digits. Bugs [161](bugs/161-two-captures-in-a-second.md) and [265](bugs/265-link-shows-later-embed.md) were the two sides of that, and a try at guessing who asks [had failed](experiments/265-exact-links-are-not-mended.patch).

Likewise, a link took any capture with the same key in the index. A key drops letter case and anything that ends in `sid=` with 32 characters. A list of the names of things, such as `newsid`, patched the worst cases ([423](bugs/423-ids-taken-for-sessions.md)).

## The rule
- Every list links to 23 digits, which always give the capture's own record.
- Up to 14 digits mean the nearest good capture, whoever asks. That replaced one rule for the viewer and one for a script's data.
- A capture counts only if its URL is a spelling of the one asked for (`index.SamePage`). Any other with the same key is offered by a 404 page.

## What was decided on the way
- **A page's 404 is good.** If it gave way to an earlier 200, the archive could not show that a page was removed. Only what a retry would ask for again gives way.
- **The checksum of a redirect has its place too.** Two redirects of one second have the same status and the same empty body, so the old checksum gave them one address. Their old addresses still work.
- **`www.`, the scheme and a final slash stay spellings.** Readers type `P/example.org`, and the manual promised that. The very URL still wins where it was saved.
- **Tracking parameters are no spelling.** A name alone proves nothing. The cost: where `only_new` skipped `/a?utm_id=2` because it had `/a?utm_id=1`, that link now takes one more click.
- **A time or a random number in an embed's query still matches loosely**, for the viewer only. The replayed script makes a new value each time, so without this no JSONP and no request with `?_=` would replay.
- **Blocks still go by the key**, and so cover more. A block's answer now counts its captures, and names some of their URLs.
- **The TimeGate still leads to 14 digits**, since it also means the nearest good capture.

## Tests that were replaced
All but the last three are in `internal/coordinator/public`.

| test | asserted | asserts now |
|---|---|---|
| `TestEachOfTwoCapturesInOneSecondHasALink` | the first capture has 14 digits | each list has exact links to both |
| `TestCapturesAreFoundByTheMementoProtocol` | 14 digits in the TimeMap, the dates and "first memento"; 400 for `collapse` | the exact links of `/cdx`. `collapse` has its own test |
| `TestTheViewerGetsAnEmbedAsARetrySavedIt` | 14 digits give a page that is cut short | its exact link does, and 14 digits give the whole one |
| `TestAnIDWhoseNameEndsInSidTellsPagesApart` | `XTCsid` and other letter case get the similar page | 404 with an offer, in `TestAURLNeverGetsTheBodyOfAnotherButIsOfferedIt` |
| `TestAnImportedPageIsNotHiddenByItsScriptsData` | 14 digits give a program the script's data | the TimeMap's link does |
| `TestOnlyWhatIsPublishedIsServed` | a private `/cdx` equals a missing front page | it equals a missing `/cdx`, and the front pages are equal too |
| `TestAJSONFeedIsFetchedByEveryRun…` in `faulttest` | a skipped link replays as the saved page | its 404 links to the saved page |
| `TestPywbAndAMementoClient…` in `export/interop` | 14 digits in the TimeMap | the exact links |
| `TestACollectionCanBeKeptFromTheCommandLine` in `cli` | `collection captures` links by 14 digits | by 23 |

An independent check compared each of these with its old form. Each old assertion is one that the rule replaces, and each new one is as strict. The expected failures that were deleted are those of four limits, which `docs/limits.md` explains.

A second independent check read two later changes.
- `TestManyCapturesOfAURLAreListedByPeriods` relied on `www2.` answering for `www.` ([bug 1933](bugs/1933-www2-answers-for-www.md)). It has other captures now, and the same assertions.
- `TestAJSONFeedIsFetchedByEveryRun…` demanded a skip by a parameter's name alone, which the rule forbids. It now names the exact requests of four runs instead of two. It also uses `msclkid` in place of `fbclid`, because a watch never skips `?fbclid=2&id=1` now. That costs requests and loses nothing ([bug 1930](bugs/1930-watch-skips-by-a-parameters-name.md)).

## Links that were cited before
That check also took 281 links from the TimeMaps of format 11, for about 45 odd URLs, and opened them after the upgrade. All links to a 200, a redirect or a 404 showed the same record. A link of 14 digits to a 403 or a 503 now shows the nearest good capture, as the rule says. Nineteen pages of the lab's seven sites replayed with the same text and the same missing files as before, by public links and by a replay link.
