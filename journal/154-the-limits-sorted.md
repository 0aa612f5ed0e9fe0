# 154. The limits, sorted

`docs/limits.md` had taken in bugs that were only hard. Each entry that loses data, answers wrongly or breaks the brief was asked for two cases that look alike to us and need different answers.

Those without such a pair are bugs again: [160](bugs/160-segments-behind-a-gap.md), [161](bugs/161-two-captures-in-a-second.md), [164](bugs/164-slow-killer.md), [165](bugs/165-long-delays-together.md) and part of [168](bugs/168-starts-when-cpu-is-short.md). These stay.

| the limit | what looks alike |
|---|---|
| An inventive trap is not ended, and a long empty stretch is | For any number of pages, an endless trap and a real site that begins with the same ones. Where the line lies is a choice, which `skip_traps` undoes |
| A page is saved with its error, or holds its crawl | For any patience, a page that is broken for good and one that is mended a moment later. What a `HEAD` could tell is bug [607](bugs/607-broken-pages-hold-crawl.md) |
| A response without a length is cut | For any time, a live stream and a file that ends just after it |
| A 200 is taken for the page | A site that has another page for other cookies, and one that has not. To fetch a saved URL again would break the first promise |
| A crawl that gets all it can use is not repaid | Nothing: it has no work for further slots, unless it breaks politeness |
| Tenants slow each other at a host | A site that is overloaded, and one that a tenant has provoked: [entry 33](33-no-tenant-can-hurt-another.md). Idling for different delays is not shown to be needed, and is part of bug [714](bugs/714-shares-at-scale.md) |
| A dead worker's last refusal is lost | A worker that met one, and one that did not: [entry 90](90-politeness-checked.md) |
| All disks and the ledger's last object are lost | A store that has lost it, and one that never got it |
| Outages of the store | Bugs [111](bugs/111-replaced-coordinators.md), [116](bugs/116-restart-without-store.md) and [133](bugs/133-reads-show-unconfirmed-changes.md) have the pairs |

The others lose nothing and break no promise of the brief: a quota that is passed by seconds of fetching, checksums that find only accidents, a flood of strangers, a webhook's receiver, a stray upload that is sent again, and other tools' faults.
