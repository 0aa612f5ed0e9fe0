# Tests named a port that they had let go

**How it showed.** It was found by reading. Later `TestAnotherSecretIsToldFromNoAnswer`, still without the fix and beside other tests, got a handshake from the port of a server that it had stopped.

**The cause** was in the tests. To start pywb, they asked the system for a free port, closed it, and gave its number to a program that takes a second or more to bind it.
Meanwhile any test that asked for a free port could be given the same one, and the replay would then have gone to that test's server. Linux gave a closed port
to 22 of 140,000 later listeners, and one run of `.ci/run` starts pywb about a dozen times beside hundreds of them. Three other tests relied on a closed port for a shorter time.

**The fix.** The tests under `internal` take their ports from `sys/ports`, or use port 1 for an address that is dead. `lab/sites` may not import that package, so it keeps
a connection open at the port until pywb listens. Linux gave such a port to none of 140,000 listeners.

**The cost** is none.
