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
