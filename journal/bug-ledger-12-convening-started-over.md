# ledger 12: coordinators could not convene while the store lost some answers

**How it showed.** In the recorded check, seed 8108, all coordinators restarted while the store lost a third of its answers. They answered 503 for 13 s, until that ended.

**The cause.** Opening an epoch takes about a dozen calls to the store in a row. If one failed, the coordinator waited half a second and started over, so it needed a dozen successes without a break.

**The fix.** Each of those calls is now made again for up to a second. The repeats stay within the call's old time limit, so an upload can land no later than it could before.
The first call, which asks whose store it is, is not repeated. A coordinator that cannot reach the store at all therefore notices as soon as before that the others have opened the epoch.

**Tests.** `TestCoordinatorsConveneWhileTheStoreLosesSomeAnswers` loses every fourth answer. Without the fix nobody serves within a minute.
`TestACoordinatorThatCannotWriteToTheStoreServesSoonAfterTheOthers` bounds the cost.

**What stays open (P2).** A call through the real S3 client needs several requests, since a gateway must prove itself again after each failure. So with a third of the requests failing, most tries fail, and some calls fail for a whole second.
In 16 such runs on simulated time, with two gateways, the coordinators served after 1 to 28 s, and half of them within 5 s. Without the fix none of 16 served within a minute.
`TestCrawlsStartInTimeWhileCoordinatorsConveneWithAStoreThatFailsAThirdOfRequests` shows the late starts. Longer repeats would have to end as soon as another coordinator has opened the epoch, and that has not been built.

**The cost.** A coordinator that can list the store, but not write to it or read from it, serves a second or two later after a convening, and meanwhile makes up to fifty tries a second of each call.

**Checked independently,** in over 4,000 simulated runs with lost answers, late uploads and deletions, old disks, and a store that fills up. No count fell. Four runs met [older bugs of late uploads to a full store](bug-L1-old-disks.md#late-uploads-and-a-full-store), and none of 2,400 more without late uploads did.
The repeats made those a little easier to meet, until they were mended: a coordinator whose uploads fail may store its markers some seconds after the others have opened the epoch, as only a slow one could before.
