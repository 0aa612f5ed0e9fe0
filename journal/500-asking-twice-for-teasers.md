# 500. A few pages are asked for twice, to find teasers

## The problem
Each page has [a visitor of its own](160-one-visitor-for-each-page.md). A site that shows newcomers a teaser was saved wrongly, and without a warning ([2645](bugs/2645-teaser-without-a-warning.md)). [Lengths by `HEAD`](292-teasers-are-not-measured.md) cost up to 12 requests, were blind without a `Content-Length`, and took a box of recent pages for a teaser.

## What we do
`partition/teasers.go` has the rule. The worker sends the newcomer's records within its result, and the holder keeps them out of the commit. A known visitor then asks. The first answer stands after any failure, redirect or error of the second, and unless that has over twice the prose. So no saved page is fetched again, and a link that works once keeps its only answer.

| choice | why |
|---|---|
| The newcomer asks first | The other order needs no held records, but spends a link that works once on the answer that is thrown away |
| Prose is the letters outside links, `nav`, `header`, `footer` and `aside` | With a menu of 300 words, no article of 300 doubles its page. A box of recent pages is made of links. Letters also count where words have no spaces |
| The first page of each kind is a sample, then its 5th, 10th, 20th and so on | One sample for a site is usually "About us", which is no teaser. The samples share a budget of two, and one for every eight pages |
| The known visitor walks to the page by `HEAD` | The seed's session would take one request in place of two or three, and lost: see below |
| The second answer must have the first's pictures, and the beginning of each of its paragraphs | A teaser is a part of its page. The longest paragraph alone may be the site's motto. Otherwise either answer may be a notice, so the first stands, with the warning |
| After a teaser, every page is compared | That ends after 20 pages in a row that gained nothing |
| A page with under half the prose of any before it is compared too | A lone notice needs the session of the page before it. No sample would find it. Prose is counted only in samples, and in pages that are the shortest so far |

## Numbers
These are made-up sites with the default settings, one run each. No real site with teasers was crawled.

| site | wrong pages before | now |
|---|---|---|
| 10 articles in a folder, behind `/about` | 10, in silence | 0, with a warning |
| the same with `?id=` | 10, in silence | 0, with a warning |
| the same without a folder | 10, in silence | 3, with a warning |
| a lone notice | 1, in silence | 1, with a warning |

A sound site of 15 pages gets three more `GET`s and three `HEAD`s, so its crawl takes six more rests, or 40% longer. That is within the range for which 292 took its check out. But this one saves the pages, and its share falls as a site grows. It gets no warning with a box for known visitors, with links that work once, or if it fails the second request.

## Wrong guesses
At first a sample went in the seed's session, and any answer of twice the prose replaced the first. An independent check found four sound sites that this spoiled. The samples used up a count of free articles, filled a box of recent pages, and reset a search that other pages needed. And a long "this link has been used" replaced a short page. A 429 for the second request was also tried again like a page, and now lets the first answer stand.

A visit's pages are all lent at once. So at first only the samples were mended: the other pages had left before the comparison ended. A visit now ends with a sample, and waits until its holder has the result.

An independent check found that a suspension between the two requests threw the first answer away ([5420](bugs/5420-a-suspension-spends-a-link.md)).

## What is left
A site whose few teasers are never sampled looks like a sound one, unless every page is asked for twice. That would double the time of every crawl at a site with sessions. A random page, whose second answer happens to be long, gives a false warning.

## Tests that were replaced
- The two tests of `teasers_test.go` moved from `internal/coordinator/server` to `lab/e2e`, and now read the archive. They demanded exactly one `GET` for each page, and no `HEAD` at a sound site. They now allow three samples, each with one `HEAD`.
- `TestAConsentGivesThePagesNoCommonSession` allowed a page no id at all. It now allows one that a `HEAD` has got, once.
