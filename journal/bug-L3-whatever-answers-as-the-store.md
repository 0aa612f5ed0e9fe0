# L3: whatever answered as the store was believed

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
