# 163. Some sites with old TLS cannot be fetched

Status: a limit

**Found by** the work on the HTTP client ([entry 19](../19-the-http-client.md)).

**Showed as** a failed handshake, and a warning.

**Cause.** Only the library zcrypto speaks to such sites. It checks keys of any size, and one of 12 KB took 13 s of CPU that nothing can cancel, so costly ones are refused. On those Macs it is built in only with cgo.

**Fix.** None was found that keeps crawls apart. The arithmetic of one DHE handshake takes 55 to 58 ms with the 4,096 bits that are allowed, and 396 to 420 ms with 8,192, in three runs. A worker computes one at a time and charges no crawl for it, so one tenant's sites would hold up all others' old sites seven times as long. Any higher bound leaves larger keys, and only a process of its own could cancel the work.
For those Macs, zcrypto's `ct/x509` defines `loadSystemRoots` only with cgo, also in its latest version, and fails to compile without. That takes a fork of the library, or releases that are built on a Mac.

**Test.** `TestCostlyCertificatesNeverReachZcrypto` in `internal/web/fetch` requires the refusal, since isolation comes first.
