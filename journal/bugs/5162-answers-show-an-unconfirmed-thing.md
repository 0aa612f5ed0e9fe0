# 5162. Downloads and links show a crawl that the store lacks

Status: mended

**Found by** an independent check of the changes in [410](../410-answers-wait-for-their-tenant.md), before their release.

**Showed as** 200 for the WARC, the index and the links of a crawl whose submission was unconfirmed. A partial answer also had the `created_at` of an unconfirmed collection that had taken a deleted one's name.

**Cause.** A submission's note named no subject that those routes wait for. The generated test never read what a change had made.

**Fix.** The note names the submission, and a partial answer about a collection has only its name and tenant.

**Cost.** None.

**Test.** `TestNoAnswerShowsAChangeThatTheStoreLacks` in `internal/coordinator/server`.
