# 410. A schedule's password cannot be changed, and plain embeds need a certificate

Status: mended

**Found by** an independent check of capture.

**Showed as** 422 for a new password, a dropped one, and missing pictures.

**Cause.** Passwords were replaced with the headers. A whole domain counted as secret.

**Fix.** A password changes only with its seed. A request is secret only if it carries a secret.

**Cost.** None known.

**Test.** `TestAPasswordChangesOnlyWithItsSeed` in `internal/crawl`.
