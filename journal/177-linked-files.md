# 177. Linked files are leaves

## The problem
A site whose builder keeps its PDFs and photographs on another host lost all of them, and nothing warned. An independent check rebuilt such a site from public reports: 20 of 20 files were missing. The same check found that 8 of 8 tables behind `ftp` links were neither saved nor mentioned.

## How a file enters the crawl
| option | result |
|---|---|
| As an embed, like the target of a redirect | Not built. Embeds are spared by `max_bytes`, by the limits for hosts and by `"robots": "links"`, and a page among them brings its own embeds. Linked files must count towards all limits |
| As a new kind of hop in links and paths | Not built. Dozens of places compare a link's hop with `HopLink`, and each would have needed a second case |
| Deciding from the scope alone that a saved URL is a leaf | Not built. With a seed list only the frontier knows the scope, and the rule for folders on platforms assumes that a page outside the scope came in by a seed's move |
| **A link with a detail, which becomes `F` in the path** | Chosen. Code that handles links sees an ordinary link. Records keep paths, so second readings, retries and watches know a leaf |

`Scope.FromOutside` is the one place that lets a link in from outside, for workers and for the frontier's sieve.

## How a file is recognised
Asking every host outside the scope with a `HEAD` would find every file. It would also send a request for each outward link, which no site owner expects of a crawl of another site. So the crawl goes by the URL, by the attributes `download` and `type`, and by the link's text. A wrong guess costs one request, since a leaf that is a page is not searched. A link without any sign stays out, and `left_out` lists its host. I did not measure how often the guesses are right on the real web.

`linked_file_is_page` is given only where the URL has a file's ending. For the weaker signs a page is no surprise, and the warning would be noise.

## The limit
The holder gives each file a place before its first request, and commits the number of settled files with their records. `TestMaxLinkedFilesIsExactWhateverCrashes` shows that the count is exact through crashes. Files beyond the limit still pass through the frontier. Dropping them earlier would have counted a second link to a saved file as a loss.

## What was left out, by host
The list lies in the head, which every commit rewrites, so it has 32 rows. Plain Space-Saving would let hosts out of scope replace the one row for an ftp server, so a new row replaces one of the reason that has most rows. A whole report has the list only once its crawl has ended, because a report must be repeatable from its `as_of`, and 32 rows do not fit there.

## Wrong guesses
- I expected a leaf to be done once its own links were dropped. With a seed list, the sweep read the leaf's `robots.txt` again and followed the sitemap in it. That file now gets the rank of an embed.
- A leaf that redirects to a page in scope would have used up that page's one fetch, and its links would have been lost. Such a target is followed as a link.
- A watch that was switched to `any_host` would never have seen its old pages again. `Reach` now has the setting.

## Tests that were replaced
None. Three tests of the API's defaults, and the `links` script of `lab/promises`, expect the new fields and the new file. The web that `lab/audit` judges has no links to files outside a scope, so that judge still allows no request there.
