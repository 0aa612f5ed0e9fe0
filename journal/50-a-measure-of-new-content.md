# 50. Traps end by what their pages hold

At 2d4cedb trap rules saw only URLs. Six pages with relative links on their 404 page passed 20,000 requests, a calendar of three events took 10,846, and the vote on patterns of URLs stopped nothing
while it accused 600 real stories. Only the default depth ended such crawls, and that lost half of a blog. `internal/web/novelty` replaces both. Its first rule is that it costs no real page.

## Designs that were dropped before they were built
| design | why not |
|---|---|
| one fingerprint of a page's text, without its numbers | a catalogue whose pages differ in a number is one page to it. With the numbers, every day of a calendar is new. A filtered list is new either way |
| stop a pattern of URLs after so many dull pages | a crawl goes breadth first, so 500 like index pages all come before the first real page behind them |
| count dull pages as they are fetched | a calendar with links to other years has queued 1,700 days by the time 1,100 are fetched. So links are counted as they are admitted |
| new links as proof of life | every trap has them |
| ask for a made-up page far ahead, to tell an endless chain from a long one | it would work, but a crawl makes up no URL |

## What was built
A page is a set of hashes, one for each block of text, with its numbers and pictures apart. It is *fresh*, *numbered* or *barren*. A link is lost only if its family has spent an allowance **and** its kind of link has lately led to barren pages.
What a page knows of its ancestors travels in its frontier entry, in about 20 bytes that all its siblings share. A table by URL would have forgotten a pager's first pages in any long queue.

`FAIRSHARE_TEST_LONG=1 go test ./internal/web/novelty -v` crawls some 200 made-up sites in six orders, some with crashes. In order, the traps took:

| trap | fewest, median and most requests |
|---|---|
| relative links on error pages | 67, 72, 460 (a menu of 20, and six dead links) |
| links with clocks and tokens | 154, 178, 234 |
| endless pagers that once had items | 162, 258, 774 (with two pixels on each page) |
| shops with 16,384 views of 60 items | 273, 678, 2,034 (likewise) |
| calendars | 994, 1,397, 6,335 (seven events over 30 years, all found) |

## What failed on the way
- **An id looks like a year** from 1502 to 2599. Catalogues stopped at 1,656 of 2,700 pages. A number is now a year only if no URL of that shape has had another number.
- **Evidence from further down.** With answers out of order, doorway pages were blamed before their children came, and folders by date lost half their pages. Barren pages now count only against links at their own distance or beyond.
- **One allowance for a calendar.** Its days ate it, and an event seven years away was lost. Months now have an allowance of their own.
- **Committing a hash only at its second sight** saved log, but after each crash a small trap looked fresh again. The first 4,096 are now committed at once.
- **Random numbers passed for dates,** and bought a pager a calendar's allowance. In text, only four digits are a year now.
- **Links that scripts add** passed the measure by. The renderer now sketches what the browser shows.
- A short token that happens to have only letters passes for a new word, and buys one more allowance. That stays.

## Its cost
The guess was that reading each page's text would cost 5%. It cost 23% of capturing the standard page, and over 30% for Python's manual. A page that is not read can safely pass for fresh, so in a folder that keeps bringing news only one in 16 is read.
At first that was decided when a link was found, and the manual still paid 22%: its table of contents queues every page before any folder is calm. It is now decided when the URL is lent.

`go test ./internal/web/capture -run '^$' -bench Measure -count 3`, on a busy machine:

| site | capture alone | with the measure, and the holder's part of it |
|---|---|---|
| 10,000 standard pages | 330 to 337 µs | 3.9 to 4.1% more |
| 10,000 pages of 2 KB | 60 to 70 µs | 8.7 to 10.0% more |
| Python's manual | 1,585 to 1,690 µs | 5.3 to 8.1% more |

Capture is only a part of a page's CPU. Fetching, the frontier, commits and sealing are in neither column.

## What it cannot do
A chain of pages that show only their numbers is a catalogue if it ends, and a pager if it does not. We take it for a pager only if it has listed things before, or its URLs call it one and 1,000 pages have shown nothing.
A crawl has one memory of 3 MiB for all its sites, so where very many traps run at once they may push each other out and look fresh. That was not tried at the scale of a national domain.
