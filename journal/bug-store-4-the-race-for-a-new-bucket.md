# A writer failed if it lost the race to make the bucket

**How it showed.** CI failed in `TestALongListingSurvivesDeletingAsItGoes/s3`, with `BucketAlreadyExists`. Sixteen writers begin there on a bucket that does not exist yet.
The same start, repeated on Ceph, failed 2 times in 750. The coordinators of a new cluster race in the same way, and one that lost logged a warning and waited a second.

**The cause.** Each writer that finds no bucket makes it. The client expected the loser to hear of success, or `BucketAlreadyOwnedByYou`.
Ceph now and then says `BucketAlreadyExists`, which otherwise means that the bucket is a stranger's. Amazon can say `OperationAborted`.

**The fix.** After any conflict the writer repeats its upload, and that decides. A stranger's bucket refuses it with `AccessDenied`. If the bucket is not there yet, the call is tried again like any that met a passing fault.

**What shows it.** `TestAWriterThatLosesTheRaceToMakeTheBucketWritesToIt`.

**The cost** is none.

**Checked independently,** by review, and by undoing the fix, which fails the test. It was not run on Ceph again.
