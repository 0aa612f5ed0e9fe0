# 2047. Large uploads by plain HTTP have no checksum

Status: open
Still wrong: An upload of over 16 MiB to a main store without TLS carries no checksum for the store to keep.

**Found by** the work on [cold storage](../173-cold-is-not-damaged.md).

**Cause.** Such an upload is signed as it is sent, so that sealing reads its pages once. Only uploads to the replica get the checksum.

**Fix.** None was attempted.

**Test.** `TestALargeUploadByPlainHTTPHasAChecksum` in `internal/store` is expected to fail.
