# 453. A link that may switch is saved as a stranger's page

Status: partly mended
Still wrong: If a seed gives no session in answer to a `HEAD`, a link that names a language, and a page that speaks of free articles, can be saved as a stranger sees them, with the warning `cookies_forgotten`. A link such as `/doc?lang=en` is saved so without a warning if it needs what an inner page, or only a `GET` for the seed, has put in the session.

**Found by** an independent check of capture.

**Showed as** an empty form for `search.php?page=2&sort=title` in a catalogue that keeps the seed's search in its session, English pages after a seed with `?lang=cy`, and blurred scans under a footer that says "Subscribe to read". None gave a warning.

**Cause.** Since [502](502-language-in-session.md) such requests go without the seed's ids, and lose all that the site keeps under those.

**Fix.** A second visitor makes the request. It first goes the seed's way by HEADs, and so has ids of its own, under which the site keeps the same. A link that is taken for a switch by mistake now keeps that. It still lacks what an inner page has put in the seed's session, such as a search, and a token in its URL is not its own visitor's. If the site then redirects it to its page or the front page, that now passes for a switch's answer and is saved. Before, it was asked for again with the seed's ids, which let `/prefs.php?lang=cy` switch the site.
An earlier version went that way by GETs, and was taken out: it fetched a saved page again, and a seed that had come to answer 503 held the links up. Now a step's failure counts neither against the host nor for it, unless it is a 429. The link is asked for all the same, and if the host then proves well, the way is tried once more. Behind a limit that answers 503, 4 of 10 links still went as a stranger's, with the warning. Counting a first 503 as trouble mended that, but held the crawl up at a site that answers every HEAD so.

**Cost.** Up to four HEADs for each such page, and mostly one. The way takes room in the jar.

**Test.** `TestARequestThatGoesApartGetsItsOwnIDsFromTheSeedOrWarns` in `internal/worker/pipeline`, and `TestALinkThatGoesApartIsToldTheWayToIDsOfItsOwn` in `internal/partition`. `lab/bugs/scripts/capture/453-stranger_stands.py` shows the rest.
