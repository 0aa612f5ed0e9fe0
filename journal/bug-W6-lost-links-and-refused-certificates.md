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

**Still open,** each with a test that is expected to fail: a site that has only DHE ciphers, and a certificate with a name that is not ASCII. `crypto/tls` has no DHE, and no setting or hook before it parses the chain, and the handshake covers those bytes, so they cannot be mended on the way. We tried zcrypto, a library for research that has its own parser, and DHE too. Before any hook is called it checks a certificate's own signature, with a key of any size. One of 12 KB took 13 s of CPU, which nothing can cancel, and twice the size costs six times as much. That would let any site stop a worker. The crawl warns that the site failed.

**The cost.** Responses of type `text/plain` are now decoded, to see whether they are style sheets.

**Checked independently.** jwarc rejected the records with odd status lines, and warcio misread their status. Such a line is now put into its usual form in the record, and kept in the field `Fairshare-Status-Line`.
`TestJwarcFaultsNothingButChunksThatNeverEnded` and `TestRecordsHoldTheBytesThatCrossedTheWire` have six of them.

A page's encoding follows its URL in each link's `Via` in the frontier, which stores that once for a page, so no encoding of the frontier changed. A task and a result have a new field for it.
The tests are `TestASheetThatNamesNoEncodingIsReadInItsPages`, `TestAnEmbedKeepsItsPagesEncodingAcrossHolders`, and `inheritedEncodings` in `lab/e2e`.
