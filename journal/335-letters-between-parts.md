# 335. A chain of redirects crosses parts by letters

**The problem.** A part could not wait for a target in another part. So it guessed from cookies and queries whether a redirect was a check of cookies, and then asked for the target itself, without saving it. A wrong guess used up a link ([2726](bugs/2726-a-forerunner-uses-up-a-link.md)) or lost a page ([2521](bugs/2521-a-check-of-cookies-through-another-part.md)), and a right one left cookies in the wrong part ([2727](bugs/2727-cookies-stay-with-the-wrong-part.md)). [Entry 319](319-links-that-a-forerunner-uses-up.md) has the small changes that failed.

## The rule
**Only the part that has a URL asks for it, and a redirect waits for its target wherever that lies.**

1. The redirect's part holds it, and mails a *letter* with the target and the chain.
2. The receiver makes a *stand-in*: a held redirect without records. That goes through the same code as the receiver's own redirects.
3. Where a redirect would be saved, the stand-in answers `ENDED`. Where it would be dropped as a check, it answers `CAME_BACK`, which goes backwards along the chain. The page is asked for again last.

Forerunners are gone, with both guesses, and their special cases in robots.txt.

## What could go wrong, and why it does not
| danger | answer |
|---|---|
| a lost link | A saved redirect still mails its target as an ordinary link. Letters only say when to save |
| the sender crashes | Its new holder asks for the page again. A letter's key is a digest of its chain, so the old answer still fits |
| the receiver crashes, or splits | Its log has one bit, which says that it owed answers. The new holder then has all letters repeated |
| redirects wait for each other in a circle | All waits end once no part has anything else to do, which the root's totals show. In a busy crawl they end after 30 minutes at most |
| 64 parts write to one host of sign-in | The receiver answers `FULL` beyond 2,048 chains, and the sender repeats the letter. Only first hops are refused, so chains always drain |
| the redirects hold all of `max_pages`, and their targets get none | While pages are short and no letter is answered, a part gives up half of that room every 3 s |
| millions of seeds move for good | As in a whole crawl, such a redirect is held only while 200 KB have room. The rest are saved at once, and cost no letter |

## Options that we only reasoned about
| option | objection |
|---|---|
| Store the stand-ins | Each commit would rewrite up to 600 KB |
| Repeat every letter every 10 s, in place of that bit | A quiet crawl could not tell a circle from a crash |
| Tell all parts at once that a chain has come back | Each of 64 parts would commit for each check. And the page's next letter could overtake that news |
| Lend the target to the redirect's part | Its host's limits, cookies and queue would lie in two parts |

## What we guessed wrong
`TestPagesGetThroughChecksInOtherPartsWhoeverCrashes` failed on 23 of 1,000 seeds at first, and passes 2,500 now.
- A page that is not held need not be saved already, since its part may have a new holder. The crawl warned falsely. It now warns only if nothing waits for one of the checks.
- An answer for an earlier holder cannot simply be dropped. A seed's cookie may be in the jar by then, so the page never comes to its checks again, and those were saved. The new holder now drops them.
- A request at a known check was parked as if it were the frontier's.

## What is weak
- A target is committed before its redirect. A cancel or `max_pages` can fall between the two.
- Each hop between parts waits for two commits.
- A redirect that is not held, because its body is large or it is permanent and has no room, sends no letter. If its target is a known check, the crawl does not warn.
- The model of [entry 271](271-the-model-with-garbage-and-redirects.md) now lets redirects wait across parts, but it has no letters. Only tests of the real code cover those.
