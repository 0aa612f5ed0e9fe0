# 19. An HTTP client of our own, which keeps the bytes as they came

An archive should hold exactly what a site sent, and a site should see exactly the requests that we count. Go's `net/http` gives neither, so we wrote a small HTTP/1.1 client.

## The problem
The spike (`git show 4718f21:spikes/peers/RESULTS.md`) recorded the wire by wrapping net/http's
connections, for 65 us a page. Speed was only part of what was wrong with that:

- net/http silently sends a GET again when a reused connection fails before the first byte. To a site that
  read the request and hung up, that is a try too many, and one with no rest before it.
- It keeps two goroutines and two buffers for each idle connection.
- It refuses malformed headers that browsers accept, and an archive wants those pages.

## Options
A 30 KB page over loopback on one core, the site's own work included, three runs
(`go test ./internal/fetch -run '^$' -bench Fetch -benchmem -cpu 1`):

| | us | allocations |
|---|---|---|
| ours, keeping the bytes | 14.5-16.4 | 10 |
| net/http, discarding them | 21.9-23.9 | 42 |

The gain in time is smaller than we had guessed from the spike: some 3% of a page's cost. The control
is the reason to keep it. The price is a parser to maintain, so it is fuzzed against `http.ReadResponse`
and against itself fed a byte at a time. There is no HTTP/2, which has no form in WARC.

## Telling a stale connection from a site that hangs up
Both look like end-of-file after our request.

| rule | fault |
|---|---|
| always send again | the site that hangs up is asked twice |
| never send again | each expired keep-alive costs a URL one of its three tries |
| look before writing (one non-blocking read) | misses a close that crosses the request on the way |
| **and then, at end-of-file, ask the kernel what is unacknowledged** | Linux only; elsewhere that race costs a try |

A site that had read the request acknowledges it in its FIN. If `SIOCOUTQ` still counts our bytes, the
FIN was sent first, and sending again is safe. A reset proves nothing, so it counts as a try. We changed
the code to send again always, to skip the kernel's count, and to skip the look; each made a test fail.

A later `real-day` (seed 4101) failed its audit on one URL of 1.7 million. It always answers 503, and was given up after only two requests that the site saw. Its last try failed within 8 ms, a second after the answer before it.
A busy lab web closes idle connections after a second, which is also the default delay, so we take it for this race: the request reached the site's kernel, and the server closed without reading it. The error's text was not kept.
We first gave last tries a new connection. The repeated run then lost another such URL's first try in the same way, and failed again.
On one connection the two cases cannot be told apart, so we weighed what to do about a kept connection that ends without an answer:

| rule | requests that the site sees, for a 503 that met the race | for a page that hangs up |
|---|---|---|
| it is a try | 2 | 3 |
| it is no try, and the next has a new connection | 3 | 4, against the contract |
| it is no try, and kept connections are used as ever | 3 | no end, since the control before each retry leaves a kept connection |
| **every retry has a new connection, and if the second request is answered, the first was no try** | 3 | 3 |

The second request is the evidence that the first could not give. Only a page that hangs up once and then answers with errors gets four requests. If the crawl changes its holder between the two, the first counts.
New connections for all retries also save the pages of a server whose kept connections never work.

Some servers say 408 as they close an idle connection. If that crossed a request, it was archived as the page, since 408 is not trouble. On a kept connection it now counts as no answer.

## Any certificate is accepted
Expired and self-signed certificates mark the sites that are about to vanish. The crawler has no secret to
lose except credentials that a user put into a URL. So there is no verification, and TLS 1.0 and old
ciphers are allowed. **An archive therefore does not prove that a page came from its host**; someone on the
path could have supplied it, as with plain HTTP.

## What one crawl cannot do to another
- *Idle connections.* Plain LRU lets a crawl of a million hosts flush everyone's connections. The victim is
  the oldest connection of a crawl that holds at least the mean number.
- *DNS.* A limit on concurrent lookups would be a queue for dead names to fill. There is none: a lookup
  runs in the slot of the fetch that needs it. Missing names have their own table and evict no live one.
- *Memory.* Whether a compressed page is small cannot be read off gzip's trailer, which the site writes.
  `capture.Heavy` decompresses up to 512 KiB to find out, and the result is kept for the link search.

## Truncated records keep their bytes, even where a validator objects
We wanted two things of a response that was cut short: that its record holds exactly what arrived, and
that `jwarc validate` (0.37.0) accepts it. We assumed that `WARC-Truncated` would see to the second. It
does not: of our first nine truncated or broken examples, jwarc rejected eight.

| the response | jwarc's complaint |
|---|---|
| ends with its connection | none |
| has a `Content-Length` | that the body is shorter |
| is chunked | `EOF reached before end of chunked encoding` |

The options were these:
1. Rewrite the site's header, or forge a last chunk. Every reader is content, but the record is no longer
   what the site sent, which is the one thing that an archive promises.
2. Give the record a type other than `application/http`, so that jwarc does not look inside. Nor would the
   indexers that go by that type.
3. Add the media type's optional `version` parameter to truncated records. jwarc compares lengths only
   when the type is exactly `application/http; msgtype=response`; it still verifies both digests.

We took 3. It changes none of the site's bytes, and settles the second row. **The third row stays: jwarc
faults a record whose chunked body was truncated.** The standard allows such a record, and gowarc's strict
mode reads it as an opaque block with a correct digest. Likewise, jwarc and we disagree about the payload
digest of a body whose chunks are malformed: ours ends at the damage, and the record keeps all that had arrived.

Interim (1xx) responses are the one thing that we drop, since readers would take the first status line for the page's.

    FAIRSHARE_JWARC=$(scripts/jwarc.sh) go test ./internal/capture -run 'Jwarc|Gowarc|Wire'

## Bugs that were found later

### W1: a response was archived under another URL, in another tenant's crawl

**How it showed.** A site answered one request twice. The second response was saved as the next URL that anyone asked of that site, or became its robots.txt.
From then on the connection was one response behind, and a page that one tenant had fetched with a password landed in another's archive.

**The causes.** Before reuse we looked at the socket, but TLS reads ahead, so the leftover lay in its buffer. And any crawl could take any idle connection,
while no look can see a response that has yet to be sent.

**The fix.**
- Connections and TLS sessions belong to a *line*: one crawl and one origin.
- The look before reuse reads through TLS. A reader beneath it follows the records' lengths, so half a record is noticed too.
- A line on which a site has sent too much keeps no connection for two minutes.
- A robots.txt that was fetched with cookies is no longer passed to other crawls at a widened host, since a tenant can choose which cookies it collects.
- Each webhook has connections of its own, since a stray answer could have confirmed another tenant's event.
- No failure names the private addresses of a host, of the worker or of its resolver any more.

Answers from DNS stay shared, since no tenant has a say in them, but only whole ones (W3). Cookies, headers and a browser's state were each crawl's own already.

**What HTTP/1.1 does not allow.** If a site sends its first extra response only after it has received the same crawl's next request, and the true answer is not right behind, nothing tells it from the answer. Browsers share that limit.
`TestAnExtraResponseThatWaitsForTheNextRequestIsNotTakenForItsAnswer` shows it, and is expected to fail.

**Tests.** `TestWhatTLSHasReadAheadIsNotTakenForTheNextResponse`, `TestAConnectionServesOneCrawl`, `TestATLSSessionServesOneCrawl`,
`TestASiteThatHasAnsweredTwiceGetsANewConnectionForEachRequest` and `TestARefusalDoesNotTellWhereAnInnerNameLeads` in `web/fetch`, and
`TestRobotsFetchedWithACrawlsOwnHeadersIsNotPassedToOthers` in `partition`, `TestAFailureDoesNotNameTheOperatorsAddresses` in `pipeline`, and `TestAConnectionServesOneWebhook` in `courier`.

**The cost.** One connection and one full handshake for each crawl, origin and worker, where crawls on a worker shared them. On loopback a request with a full handshake took 2.5 ms, with a resumed one 1.2 ms, and on a kept connection 0.06 ms, for both ends together (`go test ./internal/web/fetch -run xxx -bench Handshake`, one run on a busy machine).
A host that many crawls embed sees more idle connections, but no more requests.

**Checked independently.** Idle connections are bounded in number for all crawls together, and no crawl can choose another's line. Three things were mended:
- An extra response that crossed the next request on the network was believed. An answer acknowledges its request in TCP, so on Linux one that does not is now no answer (`TestAResponseThatCrossedARequestIsNotItsAnswer`).
- Of two responses that came together on a kept connection the first was saved, though it may have been the extra one. The page is now asked for again on a new connection, which costs it one request (`TestOfTwoResponsesOnAKeptConnectionNeitherIsBelieved`).
- A distrusted line, or a full pool, closed a connection for each request, and each held its port for a minute. At about 470 requests a second no crawl would have had a port for that address. With 1,000 ports, 5,000 of 6,000 requests by 2,000 crawls failed. They are now reset, and none fails (`TestAConnectionForWhichThePoolHasNoRoomIsReset`).

#### Why the rest stays open
Take two sites, and a connection on which we have asked for A, read its answer, and then asked for B. The first site answers B with the bytes X. The second sends X as a further answer to A, at the same moment, and is slow to answer B.
Both have received our request, so even TCP's acknowledgements are the same. An HTTP/1.1 response names no request, and a site need not echo any field that we add. So whatever we do with X, we do for both sites.
If we save it, the second site's page is wrong. If we do not, no answer on a kept connection can ever be saved. Waiting for a further response does not help, since the second site may take any time, or never send one.

So the only fix is a new connection for each request, to every site. On loopback, for both ends together, a request takes 0.07 ms on a kept connection, 0.83 ms with a resumed handshake, and 2.5 ms with a full one
(`go test ./internal/web/fetch -run xxx -bench Handshake`, one run). On the web each page would also take two or three more round trips, and every site would pay for the handshakes.

We built that, by having `idlePool.add` keep nothing, and the test passed. `lab run cost` fell from 1,933 to 1,669 pages per CPU-second, and over HTTPS from 1,835 to 1,000 (medians of three runs each).
That alone would have been a cost to record. But it also broke the promise of shares, without any fault. A site sees no open request during a handshake, so a crawl that its connections bound cannot get its demand:

    go run ./lab/cmd/lab run four-slots --set 'groups.*.site.tls=1' --set groups.chain.site.latency_ms=15 --set duration=325s --set judge.share_5m=0.9

| the worst share | kept connections | one for each request |
|---|---|---|
| in five minutes, with that command, in three runs | 95.3% to 95.4% | **89.3%** in each |
| in 30 s, with the workload's own latency of 30 ms, in five runs | 96.1% or more | **89.5%** in one, and 94.2% or more in the others |

That is on loopback, where a round trip takes no time.
So the fix was undone. Its bug would hit every quick HTTPS site, whereas this one needs a broken site, and harms only that site's pages in one crawl. HTTP/2 ties a response to its request, but has no form in WARC.

This argument was checked independently, by reading. It holds for kept connections. To keep them is a choice, which it does not prove.

#### Connecting ahead failed too
We then built a client in which each connection serves one request, and the next is made in the background and waits in the idle pool. A request waits for one that is on its way. A used connection is reset, so it holds no port.
The next connection was begun either *during* a request, as soon as that was sent, or *after* it, once its connection was closed. With both, the test of this bug passed.

The shares are from the command above, with one run on one core and one on three, on a busy machine. For the other rows, a crawl with one connection asked an HTTPS site on loopback that answers in 15 ms.

| | kept connections | during | after |
|---|---|---|---|
| the worst share in five minutes, on one core and on three | 93.6%, 92.9% | **87.4%**, 91.1% | **84.3%**, **85.1%** |
| the same in 30 s | 93.4%, 92.1% | **86.7%**, **just under 90%** | **83.1%**, **84.1%** |
| pages per CPU-second in those runs | 774, 613 | 452, 395 | 447, 361 |
| connections for 200 requests | 1 | 201 | 201 |
| of those requests, how many were answered while the site had a second connection | 0 | **200** | 0 |
| 503s among 200, at a site that allows a client one connection | 0 | **200** | 0 |
| connections for 20 requests, at a site that closes idle ones before our rest is over | 20 | 40, of which 20 were never used | the same |

Connecting during a request hides most of the handshake, if there are cores to spare, though its worst share in 30 s was still under 90% in both runs. And it breaks what [we promise sites](../docs/site-owners.md): that a crawl uses one connection by default, and that `Crawl-delay` always means one.
A site that enforces this then serves no page at all. The lab's audit did not notice, since it counts requests. Eleven tests of `web/fetch` failed too, most of them because they count connections or need a kept one.
Connecting after a request keeps that promise, but hides nothing from a crawl that does not rest, so it breaks that of shares as before. Neither was kept.

No other moment is left. If a handshake overlaps the request before it, the site has two connections. If it does not, a crawl without a rest has no request open while it lasts.
Connecting after a request only for crawls that rest would leave the bug in the others, and would cost every site a handshake for each page. We did not build that.

### W2: dead connections cost pages, broken chunks got one try, and long downloads were cut

**Kept connections.** All three tries of a URL could go to connections that the site had dropped. Retries have had new connections since [journal 19](19-the-http-client.md)
(`TestARequestCanHaveANewConnectionInPlaceOfAnIdleOne`). But such a site still failed every second request, and requests for robots.txt had no such protection.
Now the first drop closes the crawl's other idle connections there, and it keeps none for two minutes (`TestASiteThatDropsKeptConnectionsCostsOneTry`: 1 of 20 requests is dropped, where 10 were).
That costs a handshake for each request meanwhile.

**Broken chunks.** A body whose chunks made no sense was saved at once, and the links of its other half were lost. `showsTrouble` left that case out.
It is now trouble like any other broken body, and is saved only at its last try (`TestABodyThatBreaksOffIsNoAnswer`).

**Long downloads** were cut after 60 s without a word. That was mended with the new default for `fetch_timeout_ms`, and the warning `truncated` (`TestWithoutATimeoutAFetchEndsOnlyWhenItsSiteStalls`).

**Checked independently.** Both tests fail without their fixes. The connections of those two minutes could use up a worker's ports, which [is mended](#w1-a-response-was-archived-under-another-url-in-another-tenants-crawl).

### W3: half an answer from DNS was remembered, for every crawl

**How it showed.** One query for IPv4 addresses failed. A crawl that began seconds later, when DNS was well, was told that the name did not exist, or tried only an IPv6 address that its worker could not reach.

**The cause.** Asked for both families, Go's resolver hides that one query failed. The cache took the rest for the whole answer.

**The fix.** Each family is asked for apart, and only two answers together are remembered. If the query for IPv4 fails, the lookup has failed, which is trouble and is tried again.
If only that for IPv6 fails, or is a second late, the fetch that asked uses the IPv4 addresses, and nothing is remembered.

**The test** is `TestHalfAnAnswerFromDNSIsNotRemembered`.

**The cost.** A host whose servers never answer for IPv6 is looked up for each new connection, which takes up to a second.

**Checked independently.** Fetches that waited for such a lookup then each made their own, in turn, so all but ten of a host's 64 failed for lack of time. They now share the one that they waited for (`TestManyFetchesReachAHostWhoseServersNeverAnswerForIPv6`).

### W6: links of legal pages were lost, and some certificates were refused

**Links.** Each of these made a crawl finish, without a word, lacking what browsers load.

| the document | the fix |
|---|---|
| an open frame or comment in `noscript` hid the rest of the page | a fallback is scanned by itself, up to its end tag |
| ISO-2022-JP, named only in the document | it is decoded, and scanned again |
| several types in `Content-Type`, no semicolon, or no type | the last real type counts, and otherwise the body is sniffed |
| XHTML or SVG as plain XML; `xml-stylesheet`; entities in their `style` | the root's namespace decides; both are now read |
| a style sheet without a type, or as `text/plain` | it is known by its name, or by how it begins |
| `base` in a `template`, `background` on `tbody`, escapes in CSS names, `image-set()` | as in browsers |
| an underscore in an international host name | see [L7](15-the-frontier.md#l7-one-redirect-paused-a-crawl-as-damaged-for-good) |
| three content codings; `chunked` followed by `identity`; status lines such as `HTTP/2 200` | as in browsers. A byte order mark before the status line is dropped |
| a sheet that relies on its page's encoding | that travels with the link, through redirects and imports too. If the page names none, Shift_JIS is recognised by its bytes |

The tests are `TestWhatBrowsersLoadIsFoundInOddDocuments`, `TestStatusLinesAreReadAsBrowsersDo`, and new cases in the tests of framing, codings and URLs.

**Certificates.** Go refuses negative serial numbers, RSA keys under 1,024 bits and SHA-1 handshakes even when it verifies nothing. `go.mod` now allows them (`TestTheCertificatesOfNeglectedSitesAreAccepted`).
That holds for the whole program, so [whatever verifies its peer refuses them again](#web-2-the-fix-of-w6-weakened-the-connections-that-verify-their-peer).

**Only DHE ciphers, or a certificate with a name that is not ASCII.** `crypto/tls` has no DHE, and no setting or hook before it parses the chain. The handshake covers those bytes, so they cannot be mended on the way.
After either failure we now connect again with zcrypto, a library for research that has DHE and a lenient parser (`internal/web/fetch/legacy.go`). Its authors advise against relying on it for security.
Crawls verify no certificate anyway, and nothing else uses it.

We had rejected it once. Before any hook is called it checks a certificate's own signature, with a key of any size: one of 12 KB took 13 s of CPU, which nothing can cancel.
But up to TLS 1.2 a site's certificates and its prime come in the clear. So the second connection offers no later version, and never renegotiates. We read the site's whole hello first, and pass it on
only if its keys and its prime are not too costly. At first that meant at most eight certificates, and no key or prime of much over 4,096 bits. A worker computes one such handshake at a time, and that turn includes no wait for the network.

The tests are `TestACertificateWithANameThatIsNotASCIIIsAccepted`, `TestASiteWithOnlyDHECiphersIsFetched`, `TestCostlyCertificatesNeverReachZcrypto`, `TestACostlyPrimeIsFoundHoweverItIsSplit`
and `TestASlowSiteDoesNotKeepTheTurnAtOldHandshakes`. By hand, it also fetched from `openssl s_server` with four DHE ciphers, under TLS 1.0 and 1.2, and with such a certificate.
A request on a new connection took about 120 ms with DHE and 4,096 bits, for both ends together, and the connection is kept. A site that has no cipher in common with us now sees two connections for each try.
The program grows by 1 MB, and allocates 1.5 MB more when it starts.

This was checked independently, with hostile certificates and with 1.2 million fuzzed messages after the handshake. None caused a panic. But two kinds of certificate passed the screen and kept the worker's one turn:

- **An object identifier of 60 KB took 3.2 s, and allocated 7 GB in passing,** since zcrypto turns it into text in quadratic time. A certificate is now refused if one of over 1 KiB may begin anywhere in it
  (`TestCostlyCertificatesNeverReachZcrypto`). We estimate that the bytes of a key look like that by chance in one certificate of 10,000. That cannot happen in one of under 1,024 bytes, and those of the tests with random keys have under 500. Seven other ways to fill 60 KB took under 50 ms each.
- **Eight certificates with one name and huge RSA exponents took 340 ms,** since zcrypto checked each against all the others. It is now told that the site's own is a root, so it looks for no chain, and that handshake takes 60 ms (`TestZcryptoBuildsNoChain`).

A hostile site with many connections can still keep that turn busy. That takes one core at most, and delays only other sites that need zcrypto. A page that never gets the turn loses no try, but one that gets it too late does.

**Such a certificate at a site that speaks only TLS 1.3.** That version encrypts the certificates, and we had thought that only a fork of a library could see them in time. But zcrypto logs the handshake's key before it reads them.
So if the second connection is refused for its version, a third offers only TLS 1.3. We decrypt the site's flight ourselves, and pass it on only once the same screen has accepted it (`legacy13.go`).
Before there is a key nothing but a hello may pass, since zcrypto would also take a certificate that follows it in the clear.
The tests are `TestAnOddCertificateIsAcceptedFromASiteWithOnlyTLS13`, `TestNothingButAHelloPassesInTheClearUnderTLS13` and `TestCostlyCertificatesNeverReachZcrypto`.
By hand, it fetched from `openssl s_server` with both AES ciphers, a second hello, padded and small records, and a request for our certificate. Such a site sees three connections for each that is kept.
It was checked independently with 700 fetches from `openssl s_server`, with five kinds of key, and all succeeded. In 20,000 handshakes whose messages were split, swapped, forged or sent in the clear, no costly certificate reached zcrypto,
and nothing panicked. Floods of empty records ended at the limit on bytes. A site that refuses the second connection in any other way than with the alert for a wrong version gets no third.

The third connection did not offer ChaCha20, so a site that had switched AES off was not fetched. It does now, and the screen takes the cipher from the site's hello, as zcrypto does (`TestAnOddCertificateIsAcceptedWithEachCipherOfTLS13`).
By hand, it fetched from `openssl s_server` with each of the three ciphers alone, and with ChaCha20 after a second hello.

**Long chains, and keys of 8,192 bits,** were refused on those connections although most of them cost little. Since zcrypto builds no chain, it computes only with the site's own key, and with that of each certificate which is its own issuer.
So the keys of other certificates are no longer bounded. Nor is the number of cheap keys: RSA of up to 8,192 bits with an exponent of up to 65,537, P-256 and Ed25519. The old bounds hold for the rest.
The screen takes no chain of over 64 KiB, and nor does zcrypto. We filled one with the smallest roots that we could make of each kind, and timed zcrypto's parsing (the best of three runs, on one core):

| the roots' keys | how many fit | all of them | eight |
|---|---|---|---|
| RSA of 8,192 bits | 29 | 28 ms | |
| Ed25519 | 377 | 30 ms | |
| P-256 | 373 | 40 ms | |
| P-384, which stays bounded | 320 | 283 ms | 7 ms |
| RSA with an exponent of 1,480 bits, likewise | 61 | 379 ms | 50 ms |
| P-521, likewise | 269 | 777 ms | 23 ms |

So a hostile handshake can now keep the turn for up to about 40 ms longer. Its memory is bounded as before: a chain of hundreds makes its connection [heavy](13-hostile-sites.md#h4-a-site-killed-a-worker-with-its-certificates-or-with-a-page-of-16-kb), and so it is not kept.
`TestAnOddCertificateIsAcceptedWithAnyNumberOfIssuers` now passes. `TestCostlyCertificatesNeverReachZcrypto` had demanded that the very same chain be refused, and a cheap key of 4,801 bits too. In place of those two it has five chains that are just beyond the new bounds.

With such a key `openssl s_server` was still refused under TLS 1.2. The screen read the start of every key exchange as a prime's length. A curve's name reads as 768, which passed only while the message was shorter than that,
and a signature of 8,192 bits makes it longer. The screen now goes by the cipher in the site's hello (`TestACurveIsNotTakenForACostlyPrime`).

**Checked independently.** Chains of 64 KiB were filled with 17 kinds of key, as roots and as intermediates, under TLS 1.2 and 1.3. The costliest fetch took 144 ms of CPU, for both ends and all its connections. Under TLS 1.3 none allocated over 17 MiB.
Of 359,000 mutated certificates, none passed the screen nine times while zcrypto saw a root with a costly key. Pages of 4 MB came whole from `openssl s_server` with each cipher of TLS 1.3. The screen still accepts all that it accepted before.
But the changed test was less strict than the old one. It passed if every DSA key counted as cheap, or every key that Go cannot parse, such as one with a huge exponent. And the only bound on a chain's length was zcrypto's own, which no test held.
The screen now has that bound too, and `TestCostlyCertificatesNeverReachZcrypto` has those three chains.
That mend was checked independently in turn. The test fails with each of nine parts of the screen undone, those three among them. Of 249,000 mutated certificates, none passed the screen nine times while zcrypto saw a root with a costly key.
The bound refuses no site that was fetched: zcrypto itself refuses a chain from 65,534 bytes on, or from 65,529 with two certificates under TLS 1.3, and the screen from 65,537.

**Still open:** costlier keys, larger primes and longer chains are refused on those connections (`TestAnOddCertificateIsAcceptedWithRootsOfAnyCost`, expected to fail), and `crypto/tls` refuses a chain that has an RSA key of over 8,192 bits, which gets no second connection. We tried zcrypto without bounds first, and one certificate then took 13 s of CPU.
Some bound must stay, or any site could stop a worker. The crawl warns that the site failed.
zcrypto does not compile for macOS on ARM without cgo, which broke that release, as `GOOS=darwin GOARCH=arm64 go vet ./cmd/...` in `.ci/run` showed. That one build leaves zcrypto out, and so still reaches none of these sites.
We tried its newest version, and the tag `purego`. Both lack `loadSystemRoots` there, so it would take a fork or cgo.
A build with cgo, which is Go's default on a Mac that has a C compiler, left zcrypto out too, and now has it (`TestOnlyAMacWithARMAndWithoutCgoLacksOldHandshakes`). We had no Mac, so we have only compiled that package for one, with the tag `cgo`.
For releases we tried that tag without cgo itself: `CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build -tags cgo ./cmd/fairshare`. zcrypto then compiles, but Prometheus's client does not, since it expects its C code.

**The cost.** Responses of type `text/plain` are now decoded, to see whether they are style sheets.

**Checked independently.** jwarc rejected the records with odd status lines, and warcio misread their status. Such a line is now put into its usual form in the record, and kept in the field `Fairshare-Status-Line`.
`TestJwarcFaultsNothingButChunksThatNeverEnded` and `TestRecordsHoldTheBytesThatCrossedTheWire` have six of them.

A page's encoding follows its URL in each link's `Via` in the frontier, which stores that once for a page, so no encoding of the frontier changed. A task and a result have a new field for it.
The tests are `TestASheetThatNamesNoEncodingIsReadInItsPages`, `TestAnEmbedKeepsItsPagesEncodingAcrossHolders`, and `inheritedEncodings` in `lab/e2e`.

#### Why a style sheet's encoding is still guessed
If neither a sheet nor its page names an encoding, nothing on the wire says what its bytes mean. The bytes `F4 EE ED` are `фон` in Windows-1251, `ТНМ` in KOI8-R and `ôîí` in Windows-1252. Three sites can send the same page and the same sheet,
and each mean another file, so any one reading is wrong for two of them. Browsers guess too, by their user's language or by statistics. We could ask for the name in each of over 30 encodings, but the contract forbids making URLs up,
and nearly all would be saved as 404s. `TestASheetIsReadRightlyThoughNothingNamesItsEncoding` shows it, and is expected to fail.

We built that all the same: a sheet that names no encoding and is not UTF-8 was read in each of 32. Five names in four encodings were each among the URLs found, but one picture made 10 to 26 different URLs, of which all but one are made up.
`café.png`, which the guess gets right, made 10. That failed `TestWhatBrowsersLoadIsFoundInOddDocuments`. One sheet also allocated 512 MiB, where `TestNoDocumentSwellsWhileItIsSearched` allows 32, though decoding only its URLs could spare that. It was undone.
A guess by statistics could be right more often, but is one reading too, and so is wrong for one of the test's two sheets.

#### A retry forgot the page's encoding
A retry fetches a failed style sheet without its page. It guessed the encoding although the page had named one, and saved a 404 in place of the sheet's picture.

**Fix.** The record and the index entry of a URL that needs a retry now keep the encoding of the page that led to it. A retry looks each embed among its seeds up in the crawls before it, if the response can have links.
That lookup waits out an outage, as those for its links do. `TestARetryReadsASheetInItsPagesEncoding` shows it, for a 503, a failure, a redirect, and a retry of a retry.

**Cost.** Such records have the field `Fairshare-Charset`, and their entries a further text, which older releases ignore. Specs and seed lists are unchanged. What an earlier release saved has no encoding to look up.

This fix was checked independently, by reading how the encoding passes through sealing, and by undoing it, which fails the test.

**Checked independently.** The test fails with the fix undone. A retry of 1,100 sheets from a seed list asked for every picture by its right name. If the old crawl was deleted meanwhile, the retry waited for about 20 s, and then guessed.

### web 1: a host such as `my-blog-.example.org` was said not to exist

Go's resolver answers "no such host", without asking, for a name with a label that begins or ends in a hyphen. Browsers load such sites, and blog hosts have given out many. All their URLs failed at once.

The resolver is now asked for the name with underscores, which it accepts, and the real name is put into the query on its way to the server. That keeps the system's servers, time limits and retries.
The test is `TestANameWithAHyphenAtTheEndOfALabelIsLookedUp`. Other names take the same way as before.

### web 2: the fix of W6 weakened the connections that verify their peer

**How it showed.** W6 made `go.mod` allow RSA keys under 1,024 bits, negative serial numbers and handshakes signed with SHA-1. Go has those settings only for a whole program.
So the clients of the store, of webhooks and of the API accepted a chain with a key of 512 bits, which can be factored, and a coordinator would serve with one. Nodes were not affected, since they speak only TLS 1.3 and trust only their own key.

**The fix.** Package `sys/strict` checks the verified chain for the first two. Go does not tell which hash signed a handshake, so it reads that from the server's key exchange, which is not encrypted.
A coordinator refuses to start with such a certificate, and never signs with SHA-1. The hash cannot be seen through a proxy that is itself reached over TLS; the chain is checked there too.

**Tests.** `TestWhatCrawlsAcceptIsRefusedWhereThePeerIsVerified`, whose control shows that each case passes without the package, and `TestAServerDoesNotLoadAShortKey`.
`TestWhoeverVerifiesAServerIsStrict` fails for a new client that forgets it.

**The cost.** A server that has other hashes, but prefers SHA-1 when that is offered, is refused.

### W11: jwarc rejects truncated chunked records, and warcio faults chunked digests

This stays open. `TestValidatorsAcceptChunkedRecords` shows both, and is expected to fail.

[Journal 19](19-the-http-client.md) has why a record keeps the site's bytes. We tried what else a record can vary, with jwarc 0.37.0, on a body that was cut in a chunk:

| the record | `jwarc validate` | `jwarc cdx` | `warcio check` |
|---|---|---|---|
| as it is | rejects it | lists it | faults the digest |
| without a payload digest | rejects it | lists it, without a digest | accepts it |
| with the type `message/http` | accepts it | **leaves the page out, silently** | faults the digest |

A page that an index lacks is worse than a complaint. And deduplication needs the digest, whose definition in the standard jwarc follows and warcio does not, so no value contents both.
WARC 1.1 allows these records (section 6.3.2).

**Checked independently.** Two more ways failed. With a digest of each kind warcio is content, but jwarc rejects the record. Marking a cut record as a first segment changes nothing for jwarc.

#### Why no fix is possible
The contract requires the bytes as they came, so the record's block is fixed. Only its fields can vary.

**The digest.** We wrote one record by hand, with the body `hello` in one chunk, and varied only `WARC-Payload-Digest`:

| the digest of | `jwarc validate` | `warcio check` |
|---|---|---|
| `hello`, as the standard says | accepts it | faults it |
| the body with its chunks' framing | rejects it | accepts it |

Each tool compares the field with its own hash, and the two hash different bytes. So a value that suits both would be a collision of the hash.
That leaves having no digest, and the index and every revisit record need one.

**The cut.** jwarc decodes the chunks of every HTTP response, and fails at a missing last chunk whatever `WARC-Truncated` says. It accepts the record only if we add bytes that the site never sent,
or if we do not call it an HTTP response, and then its index leaves the page out. The contract requires that what arrived is saved, so we cannot drop the record either.

These arguments were checked independently, by reading. The one for the cut holds. The one for the digest shows only that no value suits both tools. A whole chunked record without a digest would be allowed,
but other tools' indexes would then have none to check or deduplicate by, and we judge that worse.

#### Leaving the digest out failed
We then tried it all the same. A chunked response had no `WARC-Payload-Digest`, and a field of our own kept the digest for our index and for deduplication. `warcio check` accepted the record, and `jwarc validate` still rejected the one that was cut.

But `cdxj-indexer` computes a digest where a record has none, and for a chunked body that is not the standard's. So its line for the chunked page was no longer ours, which failed `TestOtherToolsReplayADeduplicatedCrawlWithItsOriginals`.
In its index, that page also no longer had the digest by which a revisit names it. Seven cases of `TestRecordsHoldTheBytesThatCrossedTheWire` failed too, for the missing field.
That trades a validator's complaint for a wrong value in other tools' indexes, for every chunked page, so it was undone.
