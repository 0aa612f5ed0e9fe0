# A free port that was not free

A test once failed with "address already in use". Five places in the tree picked a random port, listened on it to
see that it was free, closed it, and gave it to a node.

The obvious suspect was two tests picking the same port. That can happen, but there is a likelier way: a process that
forks while the trial listener is open gives its child a copy, which lives until the child executes. Beside two
goroutines that start processes, 30, 40 and 31 of 2,000 ports were taken when their owner came to bind them. Which of
the two caused the one failure is not known.

`internal/ports` now serves all five. It holds the UDP port of the same number as a token for as long as the cluster
lives, which also covers a coordinator that is down for a while. And it passes over a port that still accepts a
connection after the trial. None of 6,000 then failed (`go test ./internal/ports -count 3`).

Lock files would do as tokens, but need a folder that all users share. Handing open listeners to the nodes would close
the gap entirely, but a node must also start from its bare command line. A program that picks the same port by other
means can still take it.

## Ports that the user chose had no token
`TestNodesOfAKilledUpDoNotWedgeTheNext` later failed once with the same words, beside three other suites. The token dies with a killed
`up`, and the next one, given the same address, took none. It ended the old nodes, found the ports free, and started its own
some 60 ms later. In between, any `up --listen 127.0.0.1:0` or `fairshare crawl` could reserve them. That fits the log: the first port
was free, and the second was taken for all three tries. Which neighbour it was is not known.

Now `up` takes the tokens first, and ends the old nodes afterwards. `TestPortsPassFromAKilledUpToTheNextWithoutAGap` has a neighbour
that tries the port every millisecond: it got in 20 times of 20 before, and 0 of 20 after. Only ports from 10,000 to 15,999 get a token,
since no others are ever drawn.

A wrong guess was that the killed nodes' sockets outlive their locks, or linger (Go listens with multipath TCP). In 3,900 kills of a small
server with connections open, a port that was free once the lock was free was always still free 30 ms later.
