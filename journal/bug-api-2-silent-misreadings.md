# api 2: three inputs got a 200, and did something else

| how it showed | fix | test |
|---|---|---|
| Renaming a crawl in the dashboard put back a delay that someone had raised since the dialog was opened, because it sent every field | It sends only what was changed | `TestChangeOfOneSettingUndoesNoOther` |
| A client that copied a crawl's settings sent the word `[redacted]` to the site in place of its password | That value gets 422 | `TestWhatOnlyLooksLikeASettingIsRefused` |
| A seed list with a spreadsheet's second column, or with bare carriage returns, became wrong seeds, since the URL standard drops those characters | Such a line gets 422 | the same |

**Cost:** none.
