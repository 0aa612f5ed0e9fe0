# 319. No small change keeps a forerunner from using up a link

**The problem** is [bug 2726](bugs/2726-a-forerunner-uses-up-a-link.md), which [entry 335](335-letters-between-parts.md) has since mended. A page sets a cookie and redirects to `other.test/get?ticket=7`, in another part. That may be a download that serves once, whose first answer must be saved. It may also be a check of cookies, whose answer must not be saved. Only the answer tells which, and only the other part may save it.

## What we tried
Each row is one run of a simulated crawl in two parts.

| case | today | a cookie is no sign of a check | ask for the page again |
|---|---|---|---|
| a new ticket in the query with each redirect | lost | saved | saved |
| a new ticket in the path | lost | saved | lost |
| the same ticket with each redirect | lost | saved | lost |
| no cookie, and the page's domain beside a new ticket in the query | lost | lost | saved |
| the page itself serves once, and its target lasts | saved | saved | **lost** |
| a check whose only sign is a cookie | saved | **lost**, with `redirect_loop` | saved |

The fourth row shows that the bug needs no cookie.

**A cookie is no sign of a check.** This deletes one condition of `needsForerunner`. It loses pages that are saved today, although with a warning.

**Ask for the page again** once its forerunner has not come back, and save the new redirect if only its target's query differs. It passes the comparison with an undivided crawl on 12 seeds. But it cannot tell a new ticket from `?expired`, so it adds a loss with no warning. The [patch](experiments/319-ask-for-the-redirect-again.patch) has the test of the first five rows.

We chose neither, since each loses something that is saved today.

## What we only reasoned about
| option | objection |
|---|---|
| The forerunner sends HEAD | A site may count that as the one use, or answer it differently |
| The forerunner's part saves the answer | It cannot know whether the other part has saved that URL |
| The answer goes by mail | A download may have gigabytes, and mail lies in the log |
| Mail the target first, and send the forerunner a while later | The other part may not have asked yet. It would also save the checks |

## The design that we would build
It is neither built nor modelled. The part that owns a URL makes its first request, and only redirects go by mail, since they are small.

1. The page's part holds the redirect, and mails the target with its chain and a mark.
2. The owner asks for the target as for any URL. If the answer is no redirect, it saves that, and mails back that the chain has ended.
3. If the answer is a redirect, the owner holds it, and passes the chain on in the same way.
4. If the chain comes back with new cookies, the page is asked for again, and mail tells the other parts to drop their redirects as checks. Otherwise mail tells them to save those.
5. An owner that has seen the target before says so at once. If it is a known check, the owner asks without saving, as an undivided crawl does. So two chains that meet do not wait for each other.

This needs no forerunners and no signs, so it should end [2521](bugs/2521-a-check-of-cookies-through-another-part.md) too. Each part would see the cookies of its own domains, which [2727](bugs/2727-cookies-stay-with-the-wrong-part.md) needs.

It breaks the rule that no redirect waits for another part, without which the model of [entry 271](271-the-model-with-garbage-and-redirects.md) never ends. So it must pass that model first, with a crash or a split between any two steps. The end of a crawl and `max_pages` must allow for redirects that wait for mail. Each hop between parts would also wait for commits, while a part holds only about 2,048 redirects.
