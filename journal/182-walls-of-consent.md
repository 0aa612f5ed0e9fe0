# 182. Walls of consent

**Problem.** An independent check built a paper that redirects each new visitor to a notice. The crawl saved the notice and none of 10 stories. With `clicks: all`, as advised, it did not even warn.

**What is a wall.** No list of words can tell a wall from a banner, so behaviour decides. The browser presses the button as before. If the page then goes elsewhere, or reloads and still shows the notice, the server has a part. A banner that the page's own script hides costs no request. Any control counts if it sets a cookie and leads back to the page that was turned away, which also passes a question of age.

**How the page is asked for again.**
- *Hold the first answer back until a render has judged it.* Every page would wait for a browser. Not built.
- *Crawl the whole site again as another visitor.* That doubles all that was saved, and gives every capture another name. Not built.
- *Ask only for the pages that were turned away, as requests of another kind.* Chosen. Scripts' requests already have such a kind, `Apart`, so records, indexes and imports need nothing new. No request is saved twice, and replay prefers the later kind.

The cookies belong to a visitor of their own in the jar. They go to all pages even if they look like session ids, since a consent's value usually does. Only cookies that are new since the page loaded are taken, so the notice's own session is not shared.

If many pages were sent to one notice that does not name the way back, the notice has only one render. It waits until the page behind it is saved, and then finds the others in the crawl's index.

**Numbers.** `TestACrawlPassesAWallOrGivesAdviceThatDoes` has 18 kinds of wall. Each story is served once.

**Wrong guesses.**
- That a wall has a script. A form or a link is enough, so pages with a posted form are rendered, and so is the target of a redirect that names the way back.
- That the button would be taken for assent. Its code said `?back=`, which made it a way back. The label now decides.

**Left.** Other replay tools show whichever capture is nearer in time.

## What an independent check changed
Of 11 sites with an ordinary banner or language button, 8 were taken for walls, and two replayed in German ([1950](bugs/1950-language-button-taken-for-a-wall.md), [1951](bugs/1951-banner-taken-for-a-wall.md)). One is left: a banner that the server draws, and whose button reloads. That looks like a wall with a long footer until the page has been asked for again, so the crawl asks.

A page's source is now read too, for crawls without a browser ([1953](bugs/1953-wall-without-a-browser-is-silent.md)). Its words only cause a render, a request or a warning.

- *Ask with the cookie once, and give it to the crawl only if the answer has new links.* That would tell a language from a wall by behaviour. But the trial would be a third capture, and a teaser has the same links as its article. Not built.
- *Fetch every temporary redirect's target again in each watch*, for [1820](bugs/1820-known-wall-is-not-passed.md). A link such as `/latest` would save its story in each run. Not built.
- The first fix of 1950 wanted a page without any link. That lost a wall in an unknown language, which linked to its imprint.

## Tests that were replaced
- `TestANoticeThatOnlyTheBrowserMindsCostsNoRequest` had a page of two words, which looks like [a wall that hides its notice](bugs/1957-wall-that-hides-its-notice.md). Its page now has 40 words. The assertion is the same.
- `TestTheItemsOfAListThatIsCutShortAreSavedAsSeeds` had its item at a box's end, where the browser now finds it. The item now lies in the middle. The assertions are the same.

An independent check found the second change as strict. The first change had left the page of two words without a test, although that page now costs a second request. `TestANoticeOnAnAlmostEmptyPageCostsOneRequestAndNoWarning` has the old page, and demands exactly two requests and no warning.
