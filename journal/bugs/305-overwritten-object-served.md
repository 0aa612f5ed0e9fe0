# 305. An overwritten object is served as the page that it replaced

Status: mended

**Found by** an independent check of the known issues.

**Showed as** another tenant's private page, with 200, at a public link.

**Cause.** A record that is read alone was judged only by gzip's checksum.

**Fix.** Its URL, date and digest must be those of the index too, or else the span's own checksum decides. That holds for links, downloads of originals, `skip_damaged`, renderers, and the check before a new revisit.

**Cost.** The record's header is inflated twice.

**Test.** `TestNoRecordOfAnotherObjectPassesForTheOneThatTheIndexNames` in `internal/archive/export`.
