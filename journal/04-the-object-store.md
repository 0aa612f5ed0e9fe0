# 4. A folder or S3, tested against Ceph

Everything large lies in objects that never change, in a folder or in an S3 bucket. We test against Ceph. Uploads carry a checksum that the
store verifies, and a call that hangs is repeated at another gateway within a budget.

## The problem
Everything large lies in immutable objects, and a page counts as saved only once its object is
durable. One machine needs no more than a folder. A cluster needs a replicated store that someone
else maintains, and our claims about losing a machine are worth only as much as the store they
were tested on.

## Options: which store to test against
Five store VMs, three copies (`git show 4718f21:spikes/objectstore/RESULTS.md`).

| | Ceph RGW 16.2 | SeaweedFS 4.53 |
|---|---|---|
| acknowledged objects lost | 0 of 50,601 | 0 of 12,788 (without `-fsync`, 214 of 214 after a power loss) |
| one VM destroyed | writes stall for 5.0 s, no errors | about 75% of writes fail for 79 s |
| PUT of 256 KB, 64 in flight | 393/s | 187/s |
| store CPU for a PUT of 256 KB / 2 MB | 9 / 33 ms | 21 / 80 ms |

Ceph. `scripts/ceph.sh` runs it from Debian's packages without installing them. One suite runs
against the folder, the in-memory store of the fault tests, and Ceph, so the stand-in cannot drift.

## Options: how to check an upload
Each variant is a few lines in `digest` and `upload` of `internal/store/s3.go`; only the chosen one
was committed. A PUT of 2 MiB over plain HTTP to one local Ceph host, two runs of 60, on a busy
machine whose CPU has SHA instructions:

    eval "$(scripts/ceph.sh start)"
    go test ./internal/store -run Damaged -bench Put/s3/2048 -benchtime 60x

| | our CPU, ms | gateway's CPU, ms | allocated | one bit flipped on the way |
|---|---|---|---|---|
| CRC32C header | 2.3 | 13-14 | 70 KB | **stored**: Ceph 16 ignores the header |
| Content-MD5 | 6.2-6.3 | 14 | 70 KB | refused, and repeated |
| the library's default, signed chunks | 4.9-5.2 | 21 | 550 KB | refused, but as a wrong signature, like a wrong key |
| **SHA-256 of the whole, in the signature** | 3.9-4.1 | 15 | 70 KB | refused, and repeated |

The cheapest checks nothing, which only the test with the flipped bit showed. Without SHA
instructions MD5 would probably win; that was not measured. Objects over 16 MiB go up in signed chunks after all,
since [a file that is being sealed](02-packs-and-sealing.md#a-later-fix-repacking-slow-crawls) would otherwise be read twice.

An object goes up in one request up to 4 GiB, so a crash leaves no parts behind. One of 4,200 MiB
went up in two parts and came back intact, in a process that peaked at 17 MB
(`FAIRSHARE_TEST_LONG=1 go test ./internal/store -run Larger`). A bucket quota gave `ErrFull`.

## Hanging gateways and pauses
The spike showed that a cut-off gateway hangs, that the whole store pauses for up to 10 s, and that
hedging without a limit kept SeaweedFS overloaded two minutes after a cut had healed. A client
cannot tell the first two apart. So after a second a call is hedged at another gateway, at most
twice, while the first try runs on; a gateway that was overtaken is avoided for 2 to 30 s; and all
repeats are paid from a budget of 16, which successes refill.

Three Ceph hosts on loopback, five PUTs of 128 KiB a second for 25 s, each read back (one run each):

| fault | errors | slowest PUT |
|---|---|---|
| one gateway frozen with SIGSTOP | 0 of 125 | 1.02 s |
| one host's daemons all killed | 0 of 125 | 5.7 s |

The budget also refills with time, so that an idle client can fail over. At first that was one try
in 2 s, and `TestAFailingStoreIsNotStormed` counted 232 requests for 200 calls, over its limit of
225. From 1,000 workers that would be 500 more requests a second, so it is now one in 5 s.

A rack lost under load later showed a gap. The pause used up the budget, no gateway had been overtaken, and
so a third of the orphans' first reads waited on the dead one: recovery p99 was 18.7 s. A hedge is now free once
another gateway has answered while the call's own stayed silent, which a pause cannot cause
(`git show a22cef2:lab/reports/01-first-check.md`).

**A limit.** Making a *new bucket* just after a Ceph host had died did not finish: the first PUT
failed after 19 s, while writes to an existing bucket went on. The test suite, which makes a
bucket for each test, also failed when started at that moment. The error is one that callers repeat.

## What must not pass for damage
Callers may take `ErrNotFound` and `io.ErrUnexpectedEOF` for a crawl's stored state being damaged.
Go's HTTP client also returns `io.ErrUnexpectedEOF` for a broken connection, S3 says 404 for a
missing bucket, and an unmounted folder has no files. All three are reported as ordinary errors.

## A later fix: workers that start do not list the bucket
An upgrade restarts every worker. On a Ceph that had been well used, none of 300 had joined after 190 s. Each listed the bucket twice: once to check
its keys, and once to see which cluster had claimed it. We had taken a listing of one small prefix to be cheap. It is not once many objects have been deleted, probably because
the gateway has to skip their marks in the bucket's index. The listings timed out, were hedged and repeated, and so kept the gateway busy with work that nobody waited for.

A worker now reads the one object `cluster/ID`, and checks its keys by reading another. It has to be a GET, since the answer to a HEAD does not say why it failed.
On one busy machine, with a Ceph of one host in which 100,000 objects had been stored and deleted, and no crawls running:

| 300 workers started at once | first time | restarted | restarted again |
|---|---|---|---|
| listing (f72ae09) | 23 had joined after 60 s | none had joined after 60 s | not run |
| reading one object | all in 1.0 s | all in 1.0 s | all in 0.8 s |

    eval "$(scripts/ceph.sh start)"; lab/restart-workers.sh bin/fairshare

The price is small: a worker no longer notices a second cluster's claim beside its own. Coordinators are few, and still list for that.

## The folder
Write to a temporary file, sync it, link it into place, sync the directory. ([Renaming it made all uploads queue](18-scale.md#a-later-fix-every-upload-to-a-folder-waited-for-one-lock).) With many processes, finding that
a directory exists does not show that its maker has synced its parent yet. So each process syncs the
whole path once for each directory, and keeps that directory open in order to recognise it:
collecting garbage removes directories, and another may be made under the same name. A PUT then
costs two syncs, and 0.5 / 0.7 ms of CPU at 16 / 256 KiB (`go test ./internal/store -bench Put/folder`).
The tests check which syncs are made; they do not cut the power.

## A stall of 45 s that was not ours
On separate VMs (`git show a22cef2:lab/reports/02-second-check.md`), three network cuts of 8 s, with 5 s between them, stopped almost all saving for 45 s. Each of the three
racks had a coordinator, four workers and a Ceph host. We suspected our own connections, waiting on TCP's back-off, and the disk guard.

Rack B lost power for 3.6 s. Six seconds after it was back, rack A was cut off, then A again, and then C.

- **The ledger and the leader were well.** B led 0.5 s after the first cut and went on leading through all three. Cut-off workers lost their
  leases within 4.6 s, and had new ones within 0.7 s of each healing. No member gave up its identity.
- **The store did not answer.** Rack B's workers, which were never cut off and had a gateway on their own machine, got no call through for
  about 20 s. Reads that began afresh 9 s after the last healing waited too, and 41 crawls all over the cluster then resumed within one second.

Ceph needs two of its three hosts, and a host counts only some seconds after it is back. A connection that was silent for 8 s also
stays so until TCP's next try, at about 12.6 s. So the next fault probably came before the last was over.

To see whether our client makes such a stall worse, we compared it with a plain one.
Three hosts of `scripts/ceph.sh host` ran on loopback. Twelve of our clients each wrote once a second. Beside them a plain client wrote
to every gateway four times a second, on a new connection each time, and gave up after a second. Hosts were frozen with SIGSTOP, in the order A, A, C.

| seconds in which no write succeeded | plain client | ours |
|---|---|---|
| freezes of 8 s, 5.5 s apart | 5, 6, 5 | 5, 6, 6 |
| freezes of 12.6 s, 0.9 s apart; two runs | 5, 5; 5, 7 | 4, 6; 4, 7 |
| the same, 6 s after B was restarted | 6, 12, 5, 5 | 5, 12, 5, 6 |

Ours is back within a second of the plain one, and in the last row both got almost nothing for 18 s. A freeze is kinder than a cut, since
the kernel still answers, and we did not reproduce all of the 45 s. Ceph's own logs of that run were not kept.

We changed nothing. The stall was the store's, and no page was lost in it. Saving is only as available as the store.

## Bugs that were found later

### L3: whatever answered as the store was believed

**How it showed.** An S3 server that started without its volume got a new bucket, and the pages that were committed to it were lost. So were pages that a web server
answered with 200, and pages under a bare mount point. A plain 404 made crawls look damaged or deleted. With one wrong gateway of three, the collector deleted another cluster's packs.

**The cause.** A node looked for the cluster's claim once, at one gateway. Any node made a missing bucket at any time, and a folder made its temporary directory before it looked.

**The fix.** A node binds its store to its cluster (`store.Bind`). A gateway must then serve the claim before its first call, for each new connection, after any failure, and after each answer that
nothing else checks: stored, missing, full, or a listing. A proof for each connection is not enough, since a proxy keeps its connections while the store behind it changes.
A folder looks for the claim in every call. Only a new cluster makes a bucket or a folder, after checking that its gateways lead to one store.
A coordinator that starts asks every gateway, and refuses if one has another cluster's claim.

Two more were found on the way. The free room of a bare mount point was taken for the store's capacity.
A 204 in answer to a read crashed the node.

**Tests.** `internal/store/proof_test.go`, of which `TestS3BelievesOnlyTheBucketThatItsClusterHasClaimed` runs on Ceph. `TestAMemberOnAnEmptyDiskDoesNotClaimABareMountPoint` shows that a coordinator which joins leaves nothing there.
`TestNothingIsLostToWhateverAnswersInTheStoresPlace` runs seeded clusters through the real S3 client among such faults.
A whole cluster was also switched for ten seconds to a second Ceph, first without its bucket and then with another cluster in it. Nothing was counted meanwhile, and neither cluster lost a page.

**The cost.** One read of an empty object after each upload, page of a listing, and "not found", and one on a connection of its own for each new connection. On a small Ceph an upload of 256 KiB took 7.1 and 9.2 ms, against 5.9 and 6.3 ms. No format changed.
An upload that is under way when its gateway is replaced, or the first behind a proxy that keeps its connections, can leave one object in the other store. It is not counted, and is sent again (`TestNoUploadLandsInAStoreThatAProxyHasJustTurnedTo`, expected to fail).
A copy of the store bears the same claim, so nothing tells it from the original.

**Checked independently,** with TLS, a bucket's own host name, 300 calls at once, and stores that differ from Ceph. The first three held. These did not, and are mended:

| what went wrong | now | test |
|---|---|---|
| A store that marks only some answers with `X-Amz-Request-Id` was locked out for good. So was one that marks none, once another had been in its place | A mark is due only where the gateway has given one, and each new proof learns that afresh | `TestAGatewayThatMarksFewAnswersIsUsedAndIsToldFromAnImpostor`, `TestAnotherStoresMarksDoNotLockOutOurs` |
| In place of a store without marks, a web server's empty 200 counted as "stored" | An unmarked claim must have the `ETag` and time that it had, or the gateway must deny an object again | the first of those |
| A proxy's "quota exceeded" was an outage, and not a full store | A refused upload needs no mark, since a proof follows | `TestAProxyMaySayThatTheStoreIsFull` |
| Behind a proxy, a deletion at another store counted as done, so a deleted crawl's objects could stay | A proof follows each deletion but the collector's, which lists its objects again | `TestADeletionAtAnotherStoreDoesNotCountAsDone` |

That costs one more small read for such a deletion, and one after each failure of a gateway.

**Why an upload can still land behind a proxy.** The proxy chooses a store when it has the request, so only a condition in that very request could stop it, and a `PUT` can depend on no other object.
We tried a proof before each upload. The test then passes, but fails as before once the proxy turns between the proof and the upload, which on a busy cluster it does for some. It costs each commit one more read, and was not kept.
To delete the stray object is worse: the proxy may have turned back, and the deletion then takes the copy that counts. Uploads in parts would keep the bytes out, since only our store knows the upload's id.
But they take four calls in place of two for each commit, and the first of them can still leave an unfinished upload there, so we did not build that.

### H11: a worker whose clock is far off stalled its crawls on S3

**How it showed.** S3 refuses every request of a machine whose clock is 15 minutes off. Such a worker kept its crawls, and saved nothing.

**The fix** was made with [the health report](25-one-health-report.md): the leader takes the crawls of a worker whose store fails while the others' does not. The worker's log now also names the clock as the reason.

**Test.** `TestCrawlsLeaveAWorkerWhoseClockTheStoreRefuses`.

**A new bucket just after a Ceph host has died** is still something that Ceph may not make until it has recovered. Only a new cluster asks for one now ([L3](#l3-whatever-answered-as-the-store-was-believed)),
before it has accepted any crawl. It logs "waiting for the store, to claim it", and tries again until that succeeds.

**The cost.** None.

**Checked independently.** A gateway that was killed goes on watching Ceph's control objects for 30 s, and a new bucket waits for it. So the first test on a restarted Ceph timed out, in two tries of two.
`scripts/ceph.sh start` now waits until the old gateway is forgotten. `.ci/run` was not exposed, since each of its Cephs is new.

### store 4: a writer failed if it lost the race to make the bucket

**How it showed.** CI failed in `TestALongListingSurvivesDeletingAsItGoes/s3`, with `BucketAlreadyExists`. Sixteen writers begin there on a bucket that does not exist yet.
The same start, repeated on Ceph, failed 2 times in 750. The coordinators of a new cluster race in the same way, and one that lost logged a warning and waited a second.

**The cause.** Each writer that finds no bucket makes it. The client expected the loser to hear of success, or `BucketAlreadyOwnedByYou`.
Ceph now and then says `BucketAlreadyExists`, which otherwise means that the bucket is a stranger's. Amazon can say `OperationAborted`.

**The fix.** After any conflict the writer repeats its upload, and that decides. A stranger's bucket refuses it with `AccessDenied`. If the bucket is not there yet, the call is tried again like any that met a passing fault.

**What shows it.** `TestAWriterThatLosesTheRaceToMakeTheBucketWritesToIt`.

**The cost** is none.

**Checked independently,** by review, and by undoing the fix, which fails the test. It was not run on Ceph again.

### S7: every local user could read a folder store

**How it showed.** If `--data` existed before `fairshare up`, the archives of all tenants in it were readable by anyone on the machine.

**The cause.** The folder store made directories with mode 0755 and files with 0644, and relied on a private parent.

**The fix.** It makes its root with 0700, and all below with 0750 and 0640. An operator who makes the root can so let one group read, for backups. `up` closes the store that an older release left open.

**Test.** `TestOtherLocalUsersCannotReadAFolder`.

**The cost.** A renderer or a backup that runs as another user must now be in the folder's group.

**Checked independently,** by review, and by giving the folder its old modes, which fails the test.
