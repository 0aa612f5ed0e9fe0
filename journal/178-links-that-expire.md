# 178. Links that expire

## The problem
An independent check built a repository of 30 records, each with one signed link that held for 15 s. All 30 files were saved as 403, because each waited behind the other records. The warning advised a retry, which asked for the same dead URLs.

## What was built
`crawl/expiry` reads the time from a URL. Three rules then get the file in time. `TestLinksThatExpireAreFetchedInTime` has a site for each, with links that hold for 20 s and a page a second. The figures are the requests that came too late with that one rule taken out. With all three there are none.

| rule | site | too late without it |
|---|---|---|
| The link goes into the lane of redirects' targets | 100 records with one file each | 100 of 100 |
| A file behind such a link keeps the pace of embeds | 3 records with 60 files each | 104 of 180 |
| A site gets no further page while its files wait at another host | 30 records with 8 files each, in a bucket that allows one a second | 198 of 240 |

    go test ./internal/partition -run ThatExpireAreFetchedInTime

I first thought that the lane would be enough, as it is for the check's site. It is not where files come faster than their host serves them.

## Options that lost
- **Making such links embeds** would have spared them from the limits, and a signed page would not have been rendered.
- **Ordering by the time of expiry** needs a priority queue in a frontier that is stored as sorted runs. A site's links nearly all have the same lifetime, so their order of arrival is that order already.
- **Asking for the page again within the crawl** would fetch a URL twice, which a crawl promises not to do.
- **Counting the waiting links in the holder** fails on a link that the frontier has seen before, since that never gets an outcome. The holder asks the frontier what waits at the other host instead.

## The retry
A retry replaces a failed URL by the page that named it, if the URL has expired or will within an hour. If that page has expired too, as a film's playlist may have, the retry goes further back. Google refuses an expired link with 400 and nginx with 410, which no retry used to take up. Both now count, for URLs that state an expiry.

The retry fetches all of the page's fresh links, also those whose files the old crawl has under an older signature.
