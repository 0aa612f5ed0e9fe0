# H7: a crawl stood still after a delay was changed

**How it showed.** Four ways were known, and each stopped a crawl for hours or for good while its status blamed politeness.
The gate's seeded storms had never changed a delay or a host's setting. They do now, and fail if a host lies idle while a crawl has pages there. That found a fifth.

| what was done | cause | fix | test in `internal/gate` |
|---|---|---|---|
| A delay was raised during another crawl's `Retry-After` | A forgotten entry kept its timer, came back to life, and ended the claim of the host's new entry | Forgetting an entry stops its timer | `TestAForgottenHostDoesNotComeBackToEndItsSuccessorsClaim` |
| The operator lifted a host's delay of an hour | The turn that was open was charged with that hour, and its tenant had to wait it out | The gate gives back the charge for a rest that is not taken | `TestARestThatIsLiftedIsNotPaidFor` |
| A site lowered its `Crawl-delay` | A reader of any delay renewed the longest, and a crawl never lowered its own | Each claim has its own value. The longest outlasts its last reader by ten minutes, unless that reader takes it back | `TestALongCrawlDelayIsForgottenThoughOthersReadAShortOne`, `TestACrawlCanTakeBackOnlyItsOwnCrawlDelay`, and the partition's `TestACrawlDelayFallsWhenRobotsTxtIsReadAgain` |
| A delay was lowered as the leader changed | The new gate saw no change, and left the old wait standing | A grant that still waits asks a new gate to confirm it | `TestADelayThatIsLoweredAsTheLeaderChangesIsNotWaitedOut` |
| A setting was lifted while a crawl had nothing to fetch at that host | Only busy claims were told, so the others stayed in memory for the old delay | All claims are told | `TestNoCrawlStallsWhenDelaysAndSettingsChangeAmongFaults` |

The first fix for the fourth row broke politeness in 3 storms of 1,000: a new gate confirmed a wait before it had heard of every rest.
It now says nothing of a grant while decisions about its host are put off. 4,000 storms then passed.

Checked independently, the tests of the first, second and fourth rows each failed when their fix was taken out, and a reading of the fixes found no new stall.

**Cost.** A new gate sends one order for each grant that waits or is capped. No stored format changed.
