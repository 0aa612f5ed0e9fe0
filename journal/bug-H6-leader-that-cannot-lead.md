# H6: a leader stayed leader although it could not do its job

| how it showed | fix | test |
|---|---|---|
| Only the leader lost the store. Nothing was retired, collected or deleted, since upkeep needs the leader's own store, and raft saw nothing wrong | After 10 s the leader asks the others in turn for a pass of the collector, and hands the lead to the first that succeeds (`leader/handover.go`). In an outage none does, and the lead stays | `TestALeaderHandsOverOnlyIfAnotherHasTheStoreThatItLacks`, `TestTheLeadCanBeHandedToANamedMember` |
| Workers reached the other coordinators, but not the leader, and no crawl started | Their calls for the leader now go through another coordinator, so the lead need not move. That belongs to P2 | see there |
| A slow disk under the leader slowed every start | It was mended before: `member/slowdisk.go` | `TestTheLeadGoesFromASlowDiskOnlyToAFasterOne` |
| A coordinator stayed out long after a cut had healed, and `fairshare ledger status` called it a voter meanwhile | The first was mended before: `member/streams.go`. The status now says that it hears no leader | `TestMembersHearEachOtherAgainAfterACut`, `TestAMemberThatHearsNoLeaderSaysSo` |
| 300 workers that started together wedged a well-used Ceph by listing it | It was mended before: a worker reads one object (`store.CheckClaim`). Three times over, 300 workers all joined within 8 s of the first one's start, on a Ceph of one host after 57,000 uploads and 51,000 deletions | the store's tests of `CheckClaim` |

**Cost.** None while the store works. A leader that has lost it is replaced within about half a minute, or within minutes if calls to the store hang.

**Checked independently.** The tests of the handover and of the status failed with their fixes taken out.
