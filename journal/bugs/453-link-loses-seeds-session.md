# 453. A link that may switch is saved as a stranger's page

Status: mended

**Found by** an independent check of capture.

**Showed as** an empty form for `search.php?page=2&sort=title` in a catalogue that keeps the seed's search in its session, English pages after a seed with `?lang=cy`, and blurred scans under a footer that says "Subscribe to read". None gave a warning.

**Cause.** Since [502](502-language-in-session.md) such requests go without the seed's ids, and lose all that the site keeps under those.

**Until format 12.** A second visitor makes the request. It first goes the seed's way by HEADs, and so has ids of its own, under which the site keeps the same. That visitor still lacked what an inner page, or only a GET, had put in the seed's session, and a token in the link was not its own. So the two are now [compared](../146-two-visitors-compared.md) on the link's page without its choice. Unless they are shown the same, the link goes with the seed's ids, after all other pages. A link that repeats its seed's choice is a plain one. After a notice of free articles, a stranger's page with the same text must have the same embeds too.
A choice in the path cannot be left out, nor can a second one in other words, so for that the visitors are compared on the page that has the link. Asking for all such links last would mend it, but would keep sections such as `/news/uk` out of every crawl that ends at a limit.
An earlier version went that way by GETs, and was taken out: it fetched a saved page again, and a seed that had come to answer 503 held the links up. Now a step's failure counts neither against the host nor for it, unless it is a 429. The link is asked for all the same, and if the host then proves well, the way is tried once more.

**Its cost.** Up to four HEADs for each such link, and mostly one. Two more GETs for each page that has such links, and up to ten if its content is random. Those can leave [traces](420-witness-leaves-traces.md). The way takes room in the jar.

**Fix.** [No two pages share an id](../160-one-visitor-for-each-page.md). A page that needs another page's session is asked for after a walk if it turns its visitor away. Otherwise the crawl warns and advises `"cookies": "all"`, as [the limits](../../docs/limits.md#cookies-and-signed-in-crawls) say.

**Test.** `TestEachPageHasASessionOfItsOwnAndTheWarningsAdviceGetsTheRest` in `lab/e2e`.
