# 185. An alias needs two answers

**The problem.** Once `/offer?utm_content=1` was saved, `/offer?utm_content=2` became a redirect to it without a request. At a site that chooses its page by that parameter, the archive had one page of eight, and seven redirects that the site never gave. A URL with a confirmed session id also passed with any tracking parameter.

**The rule.** A parameter's name says only which URLs to compare. When two fetched URLs differ only in tracking parameters, their answers are evidence about each parameter in which they differ, at that origin. Equal answers make it idle. Different answers make it heeded, and that outweighs all equal ones. A URL is an alias only if every parameter in which it differs from the saved URL is idle.

| option | requests for 40 stories under 800 names | why not |
|---|---|---|
| the name alone | 41 | writes redirects that nothing has confirmed |
| **two answers for each origin and parameter** | 42 | |
| two answers for each page | about 81, not built | doubles the requests of every site that tags its links. It would get a site right that heeds the parameter on only some pages, which is now in `docs/limits.md` |

**What "alike" means.** Session ids compare a page's template, which leaves out numbers and the words of its URL. That would take "Offer 1" and "Offer 2" for one page. So tracking parameters compare words, numbers, links and embeds. Only clocks and tokens may differ. A page that scripts build gives no evidence, since its scripts can read the parameter. A site with a random advertisement in its HTML therefore gets a request for each name, which costs time and loses nothing.

**Watches.** A run with `only_new` leaves out a link whose page the collection has under other tracking parameters. It writes no redirect for that link. The first design skipped such a link unless one earlier crawl had got two different answers. That lost every offer of a page that links to one offer at a time ([1930](bugs/1930-watch-skips-by-a-parameters-name.md)). A skip now needs two equal digests of that page. The index has no sketch of a page's words, and no list of a site's parameters, so the evidence is stricter than within a crawl. A site with a clock in its pages gets a request for each new value in its feed.

**Tests that were replaced.**
- `TestPagesAreNotFetchedAgainForEachSource` allows 42 requests in place of 41.
- `TestAPageIsFetchedOnceAndEachOfItsNamesHasOneRecord` is now `TestOnlyOnePageOfASiteIsFetchedTwiceAndEachOfItsNamesHasOneRecord`.
- The script `aliases` of `lab/promises` wants the first two names fetched, in place of the first.

An independent check compared these three with their old forms. Each allows exactly the one further request that the rule demands, and is otherwise as strict.

An independent check read the two changed counts. Each allows exactly the one request that the rule costs.
