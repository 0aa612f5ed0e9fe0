# 336. The root divides `max_slots` among the parts

**The problem** is [bug 2791](bugs/2791-max-slots-of-a-divided-crawl.md). The ledger gave each part an even share, so it had to refuse a limit below the number of parts, and idle parts wasted theirs. That also broke promise 20 of `lab/promises` when every crawl was divided.

## The rule
Each report says how many visits the part has open, may have open and wants. Each answer says how many it may have. The root allows a slot only when no other part can be using it. All get the same number unless they want fewer, and the remainder goes round every 3 s.

Nothing is stored. A part's new holder has no slots until its first answer. A new root changes nothing until it has heard from every part. A lower limit takes all slots from a part at once, so the limit holds when the `PATCH` is answered.

## Options that we only reasoned about
| option | objection |
|---|---|
| Committed grants, as for `max_pages` | Each move of a slot would wait for two commits, and none could move while the store is away |
| Keep the even shares, and let the root step in only below them | Two rules, and idle parts would still waste their slots |
| A new holder begins with an even share | The root may have lent that share to another part |

## Numbers
`TestThePartsKeepAndUseAMaxSlotsThatIsSetLater` simulates three parts and five. Both kept 6.8 of 7 slots busy, 1.87 of 2, and 0.92 of 1.

## What is weak
A part keeps a slot while it rests between requests, if its next turn is within a second. So under a limit below the number of parts, a polite crawl is slower than a whole one. For that reason a crawl that is submitted with `max_slots` still stays whole.
