# 847. A seed that is added to a crawl gets no session

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** 0 of 3 members' pages, with a warning whose advice was to give that very seed.

**Cause.** `crawl.Trust` had only the first seeds.

**Fix.** The transaction that adds seeds notes their origins in the crawl's `session_also_at`, if the token that made the crawl adds them. A colleague could otherwise have the owner's mail archived, so any other gets a note in the answer. [482](482-colleague-takes-session.md) corrects this.

**Cost.** A stored seed list, or more than 1,000 seeds at once, still gets no session. Nor do added seeds get the crawl's headers.

**Test.** `TestAnAddedSeedGetsTheSessionOnlyFromItsOwner` in `internal/renderer`.
