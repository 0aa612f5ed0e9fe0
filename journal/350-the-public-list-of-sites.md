# The public list of sites

## The problem
A published collection opened on its newest URLs, such as `vacuumlo`, and named none of its six sites. A list of sites needs a date for each, and the public may not learn the date of a capture that is blocked or withheld.

## Where the date comes from
| option | verdict |
|---|---|
| The site's `last_good_at`, which the ledger has | It costs nothing, and the dashboard uses it. But it knows no block, no release and no imported capture. Teaching it those would be a second copy of replay's rules |
| **A lookup in the collection's index, with replay's own filter** | It cannot disagree with replay. A page of 50 sites took 8 to 21 ms, with a store in a local folder |

The lookup passes over errors, so a site that has gone still leads to its last good page.
A site that was never crawled and one whose captures are all withheld read the same: "no capture to show".

A site whose URL is blocked for all times is left off, since a URL can name a person. Two things would have given it away, so the page has neither: a count of the sites, and a cursor taken from the last site that was looked at.

## A wrong first try
The first version called the API's own listing, and charged the visitor afterwards. A search among 50,000 sites took 250 to 380 ms, of which at most 100 ms were charged, and one address could begin 64 of them before paying for any.
The page now pays for each site as it passes it. Most of that time went into a regular expression that takes the elements' names out of the metadata. It now runs only for sites that have the words, and the search takes 100 to 145 ms.
These are wall times on a busy machine, of six searches each.

## The dashboard
- A table is imported only after its preview, and from the same bytes. The dashboard keeps the sites that a table lacks, unless an admin asks otherwise.
- A style sheet that answers 404 causes no warning. So the list also asks for [the missing files](349-missing-files-are-found-on-request.md) of each site's last crawl, one crawl at a time, and only for crawls of up to 2,000 URLs.
