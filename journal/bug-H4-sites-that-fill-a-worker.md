# H4: a site killed a worker with its certificates, or with a page of 16 KB

**Certificates.** A chain of 240 KB can take 10 MiB once parsed. The cache of TLS sessions kept 1,024 of them for ever, and idle and open connections held theirs too. All three were bounded in entries.

Sessions are now kept encoded, up to 16 KiB each and 8 MiB in all. Idle connections are bounded by the memory that they hold. A connection whose handshake exceeds 64 KiB, or whose parsed chain exceeds 256 KiB, is *heavy*:
it is given up, and made again once the worker has no other such. It is never kept. So any certificate is still accepted, and a site that keeps the place delays only other heavy ones, which spend no tries on that.
The tests are `TestLargeCertificatesAreAcceptedButNotKept` and `TestOneConnectionAtATimeHasVeryLargeCertificates`.

**The page** was gzip, and held one URL of 16 MiB whose bytes its charset lacked. Decoding and escaping made that fourteen times as long, in several copies, before anything looked at its length.

A reference is now cut at 16 KiB before it is decoded, and still counts as too long. A style or a `srcset` that needs decoding is cut at 4 MiB, and no decoded text exceeds 16 MiB.
`TestNoDocumentSwellsWhileItIsSearched` allows 32 MiB for a document.

**A robots.txt in brotli or zstd** can ask for windows of tens of MiB, and was read in a workspace for 3 MiB. It now takes a heavy one (`TestARobotsFileThatMayNeedMuchMemoryWaitsForIt`).

**The cost.** A heavy site gets two handshakes for each request.

**Checked independently.** The tests of certificates and of references fail without their bounds. By reading, neither a resumed session nor a renegotiation gets round them.
