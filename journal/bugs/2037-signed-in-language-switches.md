# 2037. A signed-in crawl can still switch its user's language

Status: open
Still wrong: A signed-in crawl follows a frame or a redirect to `?lang=`. A crawl that signs in only by a header such as `X-Api-Key` also follows such links.

**Found by** an independent check of sessions.

**Cause.** Only links are examined, and a crawl with only such a header is not taken for signed in.

**Fix.** None was attempted.

**Test.** There is none yet.
