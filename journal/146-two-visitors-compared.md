# 146. Two visitors are compared

## The problem
A site can keep a language under its visitor's id, so a link such as `?lang=cy` must not go with the id that all other pages use (bug [502](bugs/502-language-in-session.md)). It went with a second visitor. But a site keeps searches, accepted terms and tokens under that id too, and so `/doc?lang=en` was saved as "Please begin a search", without a warning ([453](bugs/453-link-loses-seeds-session.md)). Signed in, such links went signed out, although many change nothing ([542](bugs/542-second-language-signed-out.md), [487](bugs/487-page-named-like-switch.md)). Each earlier fix guessed from one more word, and each guess lost some ordinary site.

## What we do
Names only say which links are suspect. What becomes of one is observed. Two visitors ask in turn for a *witness*: the link without its choice, and with `fairshare-check=1`. What the first is shown every time, and the second never, comes from its id.

| crawl | first visitor | second | if they are shown the same | otherwise |
|---|---|---|---|---|
| plain | the seed's | one with new ids | the second asks for the link, at once | the first does, last |
| signed in, for a doubtful name such as `/docs/language/de` | a stranger who has followed the link | one who has not | the user asks for it, last | it is saved signed out, with a warning |

A witness chooses nothing, so the seed's visitor can ask for it. That also puts the search of `/search?q=x&lang=en` into the seed's session, where its further pages need it.

Going last has two dangers. Pages behind the link would come after a switch, so the second visitor previews it for its links. And a currency's page would be in the last language, so the seed's ids serve only one kind of choice, unless the second visitor gets another page altogether. Whatever is still in doubt warns.

## What else we weighed
None of these was built. Each fails on a site that format 9 gets right.

| | fails on |
|---|---|
| all such links last, with the seed's ids | a front page that only offers two languages: the whole site comes after both |
| the second visitor repeats the seed and the link's page by GET | nothing new, but it fetches saved pages again, and misses tokens and earlier pages |
| find out whether a link switches, and give the harmless ones the seed's ids at once | a currency that the tested page does not show: one mistake changes the whole site |
| compare the visitors now and then, to notice switches in unknown words | any "recently viewed" box. The pages since the switch are committed by then |

## Numbers
Small made-up sites with a session, one run each. They count right pages, and all requests.

| site | format 9 | now |
|---|---|---|
| 12 documents in two languages that need a search two pages back, and 12 plain pages | 12 of 24, in 40 | 24, in 100 |
| 30 pages of results whose links all have `lang=en` | 0, in 6 | 30, in 41 |
| a front page with two switches that redirect to the site | 0 of 12, in 21 | 12, in 23 |
| a shop of 12 pages, each with two languages and a currency | 48, in 92 | 48, in 149 |
| the same with random offers | 48, in 92 | 48, in 215, with a needless warning in one run of three |
| the same with a "recently viewed" box | 48, in 92 | 48, in 287, with a needless warning |

## Wrong guesses
- A witness was first any link without its known choice. `/?country=DE&lang=de` then switched the seed's session. If the rest of a link has a code or a choice's name, the witness is now the link's page.
- Signed in, a page's own `?lang=fr` was first tried so too. A site that stores it only for members passes that test, and switches the account.
- A choice was first noted when its answer came. A visit has many links, so 34 of the shop's 48 pages were wrong. It is now noted when the link is lent.
- Previews first went one link deep. That put 12 plain pages behind two such links into Welsh, at a site that refuses unknown parameters.
- A witness's answer first did not show its host to be well. Behind a rate limit the rests then grew, and no link was saved in 100 s.
