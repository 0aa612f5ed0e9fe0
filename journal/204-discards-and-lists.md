# 204. A second discard, lists after a deletion, and links that expire in a browser

## A second discard
An import whose record is lost needs `--discard` to be deleted at all. The cluster then assumes that it has the originals of every other import's revisits, so its room never came back (bug 2044).

Letting the first `--discard` give up those originals would lose pages of a user who only wanted to delete. A new flag would be one more name for the same wish. So a second `--discard` does it, as for any crawl that damage holds.

## WASAPI after a deletion
The call that deletes a collection can move only so many marks of pruned runs back to the ledger, and the list showed the others (bug 2045). A tenant's list now leaves out the marks that the catalog has under a deleted collection. A coordinator looks for those only from a deletion until none is left, so other lists cost no more. Each such run takes memory for each page of the list. Beyond 16,384 runs the list therefore answers 503, and is never wrong. No test reaches that bound.

## Links that expire in a browser
A signed link's clock starts when its page is fetched, but a link that a script writes is seen only when the page is rendered. In a test, 198 of 240 such files were asked for too late (bug 2032). Now none is.

A render's links mark their site as one that signs, as a page's links do. If a link is within ten minutes of its end, the site also gets no page while its last page awaits a render, for up to 30 s. Links that last longer do not cause that wait, since many sites sign their thumbnails for an hour, and would all be crawled one render at a time. The pages that were fetched before the first render can still be late, and the crawl then warns `link_expired`.

## Tests that were replaced
- `TestADamagedImportThatIsDiscardedGoesBesideAnImportThatNeverHadItsOriginals` wanted the room back after one `--discard`, and was expected to fail. Its successor wants the files kept after the first, and erased after the second.
- `TestAZIPInBzip2IsReadAndAnotherMethodIsExplained` took LZMA for the method that is refused. It now takes PPMd.

An independent check: both successors are as strict. The first does accept a second call where the old test wanted one.
