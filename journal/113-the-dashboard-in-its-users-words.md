# 113. The dashboard in its users' words

## The problem
Tried as a new user would, the dashboard gave an error in milliseconds under a field in seconds, advised changing fields that no form had, and took a pasted URL for a regular expression.
It could not schedule a crawl after *Add…*, showed a run that saved nothing as `finished`, offered a retry that was then refused, and asked for the token in each new tab.

Most of that had one cause. A crawl's settings were listed by hand in five places: two forms, the summary, and two functions that copied a crawl. The copies had already lost `cookies`.
The one setting that the retry's dialog offered used a function that was not imported, and no test had opened it.

## One table
`settings.js` now has each setting once, with its label, unit and default. Every form, the summary and the copy come from it. So does the translation of the API's sentences:
`max_body_bytes` becomes its field's label, and a complaint's numbers take that field's unit. A test fails if any warning's advice still has an API name after that, or if the table's defaults differ from the server's.

We did not write a second text for each warning, since two would drift. Nor did we make the forms from OpenAPI, which has no labels, units or order.

## Other choices
| question | options | chosen |
|---|---|---|
| The token in a new tab | A cookie goes to every port of the host, and so to the public origin. `localStorage` stays on a shared computer's disk. A `BroadcastChannel` ends with the last tab | The channel, and `localStorage` for those who ask. Both go by origin. The dashboard signs nobody in if archived pages would run at its own |
| Exclusions | Guess whether a text is a regular expression; two fields; a prefix | Text and URLs are matched as they are, with `*`. `re:` marks an expression, and a text that looks like one without it is refused, so that neither reading silently matches nothing |
| The seeds of a crawl with added ones | Keep them in the ledger; a call that copies a crawl; read them from its report | The report, which has each seed that was tried. The form shows them, and says how many it lacks. Beyond 50,000 the user gives the file again |
| Whether to offer a retry | A call that reads the whole index, at a second for a million URLs; the counts | The counts, and the report's statuses, which cost the same at any size |
| The operator's *Schedule* on a tenant's crawl | A `tenant` field in each request; one header | The header `Fairshare-Tenant`, which serves seed lists, collections, blocks and tokens too |
| Names of downloads | All of them; only those by a link | By a link. Programs keep `ID.warc.gz`, which a CDXJ names |

The API still counts URLs that were excluded while queued as failed, since `discovered` is `saved + failed`. The dashboard shows them apart, on a crawl's page and in its report alike.

## What went wrong
A new test failed by chance. It pressed a link and then *Sign out*, which every page has, and the next page took the focus in between. The tests' `focus` now waits until the page for the present address is shown.

    FAIRSHARE_TEST_LONG=1 FAIRSHARE_SCREENSHOTS=DIR go test ./internal/coordinator/dashboard
