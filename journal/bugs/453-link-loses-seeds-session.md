# 453. A link that may switch is saved as a stranger's page

Status: mended

**Found by** an independent check of capture.

**Showed as** an empty form for `search.php?page=2&sort=title` in a catalogue that keeps the seed's search in its session, English pages after a seed with `?lang=cy`, and blurred scans under a footer that says "Subscribe to read". None gave a warning.

**Cause.** Since [502](502-language-in-session.md) such requests go without the seed's ids. They lost all that the site keeps under those, and no comparison of answers could tell.

**Fix.** They come from a second visitor, who has also come straight from the seed. The jar keeps the URLs by which the first got its ids. The worker asks for those again, a turn for each, saves nothing of them, and sends the ids that it gets. A wrong guess that a link switches now costs a request, and no content. Narrowing the guess would only have moved the loss to other links.

**Cost.** On a site whose seed gives out ids, the seed and up to three of its redirects are asked for again before each such request. The log's `SiteCookies` has a new field. Ids that another origin has given out, or that a crawl had before this change, cannot be had again, so there the stranger's answer is compared as before.

**Test.** `TestARequestThatGoesApartGetsItsOwnIDsFromTheSeed` in `internal/worker/pipeline`, `TestALinkThatGoesApartIsToldTheWayToIDsOfItsOwn` in `internal/partition`, and `TestTheWayToAVisitorsIDsOutlivesItsHolder` in `internal/web/cookies`.
