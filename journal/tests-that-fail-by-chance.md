# Tests that fail by chance

`go test ./...` had failed now and then, each time for a real reason. So every package's test binary was run over and over, with 1 to 32
threads, and with several binaries pinned to the same two cores:

    go test -c -o /tmp/fetch.test ./internal/fetch
    cd internal/fetch && while GOMAXPROCS=4 taskset -c 0,1 /tmp/fetch.test; do :; done

Two failures were known already: [a port that was taken](ports-for-local-clusters.md#ports-that-the-user-chose-had-no-token), and
[two culprits](deaths-without-evidence.md#several-culprits). Both were defects of the system.

## A cancelled fetch could end before its socket was closed
`TestARequestThatIsGivenUpIsNotLeftForTheSystemToDeliver` failed in 2 of 51 runs: the site got the whole megabyte of a cancelled request.

The first guess was a wrong test, since the system may grow a receive buffer that far. With a fixed buffer it still failed, and only ever
when cancelled, never when timed out. Cancelling closes the socket on another goroutine. That wakes the fetch, which closes it too, but a
second `Close` returns at once. If the first then lost its core, the fetch ended, and its host could pass on, with the request still being sent.
The second now waits for the first. None of 7,500 runs failed afterwards, and `TestACancelledFetchEndsOnlyOnceItsSocketIsClosed` fails
every time without the change.

## A test that looked twice
The long `TestSiteThatHasItsHolderKilled` failed once in about 100 runs, and its message was not kept. It saw the culprit in quarantine after
15 s of peace, and then asked again in order to assert that. The quarantine lasts 12 to 18 s, so it can end in between. That is the likely
cause, not a proven one. It now asserts on the reading that it has.

## A test that did not wait for its premise
`TestTermInheritsTheInventoryOfTheOneJustBeforeIt` failed in 80 of 3,000 runs with `-cpu 4`. A new leader inherits only if it saw a pulse of
the old one. The first pulse can come before a coordinator has loaded the ledger, the second comes after 100 ms, and the test changed
leaders after 50. The system was right to inherit nothing. The test now lets a simulated second pass, and asserts the same.

## A restart beside tests that start processes
`TestAClientOutlivesItsMembersIdentity` hung once in about 30 runs of its package. The stacks showed two members where there should be three:
one `Start` had failed, and the test waited for the other, which needs it, before it looked at the error. So the error itself was lost.
Beside goroutines that start processes, a like restart failed with "file already locked" in 1 of 32 runs: a child keeps a copy of
the lock until it executes. A coordinator starts no processes, so only tests can meet this. Those that restart a member inside the test's
process now run before the parallel ones, and a failed `Start` is reported at once.

## What is left
`TestALargeTransactionFits` once met etcd's own timeout of 6 s. That was at a low priority, on a machine with a load of 100 on 32 cores, where
the test took 16 s instead of its usual 0.3. It passed 300 runs afterwards, and is unchanged. Tests with a real etcd cannot pass at any slowness.

`lab/e2e` failed in 1 of 16 runs, while its two cores were also running loops that start processes without pause. Its output was
deleted unread, so neither the test nor the cause is known. Six runs on two cores afterwards passed.

## A planted bug that did not act
`TestAuditCatchesPlantedBugs/no_fence` failed once in the last check: the audit passed a program without fencing. A print in the planted commit showed why. A worker that
freezes just after a commit has nothing left to commit when it wakes, so the bug never acts, and the audit is right. With the freeze moved through a second in steps of 11 ms,
that happened in 6 runs of 90, and the audit caught the other 84. The planted program now waits 250 ms between a cut and its commit, so it always has pages in hand: 90 of 90.
The workload and the assertion are as they were.
