# W6: links of legal pages were lost, and some certificates were refused

**Links.** Each of these made a crawl finish, without a word, lacking what browsers load.

| the document | the fix |
|---|---|
| an open frame or comment in `noscript` hid the rest of the page | a fallback is scanned by itself, up to its end tag |
| ISO-2022-JP, named only in the document | it is decoded, and scanned again |
| several types in `Content-Type`, no semicolon, or no type | the last real type counts, and otherwise the body is sniffed |
| XHTML or SVG as plain XML; `xml-stylesheet`; entities in their `style` | the root's namespace decides; both are now read |
| a style sheet without a type, or as `text/plain` | it is known by its name, or by how it begins |
| `base` in a `template`, `background` on `tbody`, escapes in CSS names, `image-set()` | as in browsers |
| an underscore in an international host name | see [L7](bug-L7-a-redirect-made-a-crawl-unloadable.md) |
| three content codings; `chunked` followed by `identity`; status lines such as `HTTP/2 200` | as in browsers. A byte order mark before the status line is dropped |
| a sheet that relies on its page's encoding | that travels with the link, through redirects and imports too. If the page names none, Shift_JIS is recognised by its bytes |

The tests are `TestWhatBrowsersLoadIsFoundInOddDocuments`, `TestStatusLinesAreReadAsBrowsersDo`, and new cases in the tests of framing, codings and URLs.

**Certificates.** Go refuses negative serial numbers, RSA keys under 1,024 bits and SHA-1 handshakes even when it verifies nothing. `go.mod` now allows them (`TestTheCertificatesOfNeglectedSitesAreAccepted`).
That holds for the whole program, so [whatever verifies its peer refuses them again](bug-web-2-weak-certificates.md).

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

So a hostile handshake can now keep the turn for up to about 40 ms longer. Its memory is bounded as before: a chain of hundreds makes its connection [heavy](bug-H4-sites-that-fill-a-worker.md), and so it is not kept.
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

## Why a style sheet's encoding is still guessed
If neither a sheet nor its page names an encoding, nothing on the wire says what its bytes mean. The bytes `F4 EE ED` are `фон` in Windows-1251, `ТНМ` in KOI8-R and `ôîí` in Windows-1252. Three sites can send the same page and the same sheet,
and each mean another file, so any one reading is wrong for two of them. Browsers guess too, by their user's language or by statistics. We could ask for the name in each of over 30 encodings, but the contract forbids making URLs up,
and nearly all would be saved as 404s. `TestASheetIsReadRightlyThoughNothingNamesItsEncoding` shows it, and is expected to fail.

We built that all the same: a sheet that names no encoding and is not UTF-8 was read in each of 32. Five names in four encodings were each among the URLs found, but one picture made 10 to 26 different URLs, of which all but one are made up.
`café.png`, which the guess gets right, made 10. That failed `TestWhatBrowsersLoadIsFoundInOddDocuments`. One sheet also allocated 512 MiB, where `TestNoDocumentSwellsWhileItIsSearched` allows 32, though decoding only its URLs could spare that. It was undone.
A guess by statistics could be right more often, but is one reading too, and so is wrong for one of the test's two sheets.

## A retry forgot the page's encoding
A retry fetches a failed style sheet without its page. It guessed the encoding although the page had named one, and saved a 404 in place of the sheet's picture.

**Fix.** The record and the index entry of a URL that needs a retry now keep the encoding of the page that led to it. A retry looks each embed among its seeds up in the crawls before it, if the response can have links.
That lookup waits out an outage, as those for its links do. `TestARetryReadsASheetInItsPagesEncoding` shows it, for a 503, a failure, a redirect, and a retry of a retry.

**Cost.** Such records have the field `Fairshare-Charset`, and their entries a further text, which older releases ignore. Specs and seed lists are unchanged. What an earlier release saved has no encoding to look up.

This fix was checked independently, by reading how the encoding passes through sealing, and by undoing it, which fails the test.

**Checked independently.** The test fails with the fix undone. A retry of 1,100 sheets from a seed list asked for every picture by its right name. If the old crawl was deleted meanwhile, the retry waited for about 20 s, and then guessed.
