# 98. Whole films, and HTTP/2 only where it is needed

A render fetches the first seconds of one rendition, so a DASH film stopped there in replay. And a host that turns HTTP/1.1 away was archived as its refusal.

## Films
Package `film` expands a manifest into its files. It reads DASH with `encoding/xml`, since the work lies in inheritance and timelines, and a hostile manifest must be paced and bounded while it is parsed.
It lists every rendition. One would be several times smaller, but players and replay tools each choose their own, and a wrong guess loses the film.
A live stream's sample is its latest minute. That is tested on manifests only: whether a player shows it later depends on the viewer's clock.

## HTTP/2
| way | for | against |
|---|---|---|
| Always offer it, as browsers do | No guessing, and no second request | Most of the https web would no longer be archived byte for byte |
| **After what may be a refusal** | Nothing changes at other sites | A refusal with status 200 or 404 is not noticed |

A 400, 403, 406, 421, 426 or 505 counts as such, and so does a redirect elsewhere from a site that has served nothing yet. A handshake without a request then shows whether the site offers HTTP/2.
If it does, the URL is [asked for again](97-second-requests.md), and that crawl's worker stays with HTTP/2 there. A hang-up or other trouble is tried again anyway, and that try offers HTTP/2.
We had meant to go back to 1.1 if both answers were the same. But a missing robots.txt is often a true 403, which would then have vouched for all the false ones.

The client uses the framer and HPACK of `x/net/http2`, and not its transport. That has a goroutine for each connection, reads ahead into memory that no crawl is charged for, and loses the order of fields.
As a translation beneath the old client, HTTP/2 has the same deadlines, bounds, proxy and address guards.

## Measured
We served ten films of 80 s that ffmpeg had made, from nginx: timelines, numbers, lists and ranges for both dash.js and Shaka, and encrypted and fragmented HLS for hls.js. Five more hosts refused HTTP/1.1, by 421, 426, 505, a redirect and a hang-up.
In ReplayWeb.page 2.5.3 each film had to play at its start, its middle and near its end, and each host's picture had to show. Each row is one run with default settings.

| | DASH, of 8 | HLS, of 2 | pictures, of 5 | the reader's requests that the archive has, of 235 |
|---|---|---|---|---|
| a22cef2 | 2 | 2 | 0 | 134 |
| now | 8 | 2 | 5 | 235 |

Each of those hosts got one request more than it would have, for robots.txt.

    go test ./internal/web/film ./internal/web/fetch -run 'Film|Timeline|HTTP2'
