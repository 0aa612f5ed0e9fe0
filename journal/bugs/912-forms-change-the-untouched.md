# 912. Forms change what the user did not touch

Status: mended

**Found by** an independent check of the dashboard.

**Showed as** a site with only http that dropped out of a schedule, a colleague's lost description or seeds, a shortest rest and a time of day that changed by themselves, and a form that was refused for a value that it did not show.

**Cause.** The API showed seeds with `https://` added, and forms sent that back. Metadata and lists are replaced as a whole, and nothing noticed a change in between. A delay that is sent alone sets both rests. The form knew only its own spelling of cron lines.

**Fix.** Seeds are shown as given. Forms and commands send what they read, as `metadata_was` or `crawl_was`; on 409 a form says so, and a command begins again. Forms send the rests that they show, and read shorthands and numbered days in cron lines. A seed that is recovered from a report, since it lay in a list or was added, loses its `https://` again if it went by http.

**Cost.** A program that reads `seeds` may meet one without a scheme. Two edits of different elements conflict in the dashboard. A listed seed without a scheme that did not go by http is repeated with `https://`.

**Test.** Those of `untouched_test.go` in `internal/coordinator/dashboard`, and `TestMetadataThatHasChangedSinceItWasReadIsNotReplaced` in `internal/coordinator/server`. `TestAListedSeedWithoutASchemeIsNoFailureAndStaysBare` has a list.

These browser tests take the steps of the check's numbered finds. Each fails at 059d430.

| find | steps | test |
|---|---|---|
| 1 | a schedule's collection is set to none | `TestAScheduleLeavesItsPublicCollection` |
| 3 | a seed without a scheme is crawled again, or its schedule gets another | `TestASiteWithOnlyHTTPIsCrawledAgain`, `TestAScheduleKeepsItsTimeItsBareSeedAndAColleaguesSeeds` |
| 4 | only the seconds between pages are changed | `TestACrawlKeepsItsRestAndAColleaguesDescription` |
| 7 | two people edit a crawl, a schedule's seeds or a collection | the last two, and `TestACollectionKeepsAColleaguesDescription` |
| 11 | the operator changes the least rest while the dashboard is open | `TestCrawlingAgainSendsTheRestsThatItShows`, `TestANewCrawlHasTheRestThatItsFormShows` |
| 14 | a weekly schedule gets another day | `TestAWeeklyScheduleKeepsItsTimeOnAnotherDay`, and the second of 3 |
