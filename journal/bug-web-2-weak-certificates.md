# web 2: the fix of W6 weakened the connections that verify their peer

**How it showed.** W6 made `go.mod` allow RSA keys under 1,024 bits, negative serial numbers and handshakes signed with SHA-1. Go has those settings only for a whole program.
So the clients of the store, of webhooks and of the API accepted a chain with a key of 512 bits, which can be factored, and a coordinator would serve with one. Nodes were not affected, since they speak only TLS 1.3 and trust only their own key.

**The fix.** Package `sys/strict` checks the verified chain for the first two. Go does not tell which hash signed a handshake, so it reads that from the server's key exchange, which is not encrypted.
A coordinator refuses to start with such a certificate, and never signs with SHA-1. The hash cannot be seen through a proxy that is itself reached over TLS; the chain is checked there too.

**Tests.** `TestWhatCrawlsAcceptIsRefusedWhereThePeerIsVerified`, whose control shows that each case passes without the package, and `TestAServerDoesNotLoadAShortKey`.
`TestWhoeverVerifiesAServerIsStrict` fails for a new client that forgets it.

**The cost.** A server that has other hashes, but prefers SHA-1 when that is offered, is refused.
