# 163. Some sites with old TLS cannot be fetched

Status: open
Still wrong: A site with only DHE ciphers or a malformed certificate cannot be fetched if its keys are unusually large, or on a Mac with an ARM processor. The crawl warns.

**Found by** the work on the HTTP client ([entry 19](../19-the-http-client.md)).

**Showed as** a failed handshake, and a warning.

**Cause.** Only the library zcrypto speaks to such sites. It checks keys of any size, and one of 12 KB took 13 s of CPU that nothing can cancel, so costly ones are refused. On those Macs it is built in only with cgo.

**Fix.** None was attempted.

**Test.** `TestCostlyCertificatesNeverReachZcrypto` in `internal/web/fetch` requires the refusal, since isolation comes first. So none is expected to fail.
