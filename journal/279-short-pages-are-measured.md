# 279. The shortest pages of a site with sessions are measured

This design was taken out again before any release: see [entry 292](292-teasers-are-not-measured.md). The code is [an experiment](experiments/279-measure-short-pages.patch).

## The problem
Each page has [a visitor of its own](160-one-visitor-for-each-page.md). A site that shows newcomers a teaser, or a lone "begin a search", was saved wrongly and without a warning.
[Entry 197](197-every-refusal-is-tested.md) declined to compare lengths, for three reasons. Two of them have an answer.

| objection | answer |
|---|---|
| A sample would miss a lone notice | A notice is short. The sample is each page that is the shortest so far, which is about ln n of n pages and needs no threshold |
| Greetings and pages lately seen differ too | They lengthen the seed as well. Only a page that gains more bytes than the seed counts |
| A page in chunks has no length | That stands. The `HEAD` asks for no compression, since a proxy that compresses drops the length |

## What we do
`pipeline/teasers.go` holds the saved answer back, and asks within the same visit, with the usual rests. A visitor walks from the seed to the page by `HEAD`. If it is offered no more than the newcomer got, that is all.
Otherwise the seed is measured for both visitors, and the page four more times for each. Every length must come again exactly. The order is N W W N N W W N, so that two servers that take turns do not fit it.
A page with a box that shows by the toss of a coin passes about one time in 500 or fewer, by calculation.

What is saved does not change, and the warning's advice gets the pages. A link that works once has been saved before its `HEAD` is sent.

## Numbers
One run each, on made-up sites. No real site was crawled.

| | before | now |
|---|---|---|
| the 22 sites of entry 160: right, wrong with a warning, wrong without | 17, 5, 0 | 17, 5, 0 |
| their requests | 641 | 691, and 680 in a later run |
| the one of them that keeps nothing | 14 | 16 |
| `HEAD`s at seven sound sites of 15 pages, with greetings, banners and random offers | 0 | 4 to 12, and no warning |
| `HEAD`s at a site with teasers, and at one with a lone notice | 0 | 12 and 15, and a warning |

So a small crawl of a site with sessions takes a few rests longer. A site without lengths costs at most one `HEAD`.

## What lost
None of these was built.

- **A second `GET`, and a comparison of texts.** That would work without lengths. But sites would see saved pages asked for twice, and it is [the comparison of two visitors](146-two-visitors-compared.md) again.
- **One `HEAD` with the seed's id.** A link such as `?l=cy` would switch the seed's session, and a search lies in the session of the page before.
- **Measuring every page.** That triples the requests at every site with sessions.
- **`Vary: Cookie`.** Frameworks send it whenever a page has touched the session.

## A wrong guess
At first a page was measured even if it got no id itself. Behind a wall of consent the visitor then walked through the link that agrees. Such pages already warn, so they are now spared.

## A judge that was widened
`judgeHeads` in `lab/e2e` allowed a host two `HEAD`s, and two more for each repeated `GET`. Two sites with sessions now get five and eight. The judge counts the `HEAD`s that measure apart, and allows them only where inner pages set cookies. Its bound on all others is unchanged. In sum it is less strict than before. The old judge is back.

## What is left
It misses a site that gives no length for `HEAD`, a page whose length varies, a page after a shorter one, and a check that other crawls cut short. A box of pages lately seen that only inner pages have gives a false warning: its lengths are those of a teaser.
