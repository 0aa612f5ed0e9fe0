# 454. An author's or a workspace's id is taken for a credential

Status: partly mended
Still wrong: An id that is also the value of an HttpOnly cookie is taken for a credential, unless that is named after a workspace, a team or the like. Pages with it in their query get other URLs, and another host's are lost, with a warning.

**Found by** an independent check of capture.

**Showed as** pages under URLs to which no archived link leads, and a CDN's pictures lost, without a warning.

**Cause.** Any name with `auth` or `member` in it was a credential's, and so was the value of any HttpOnly cookie.

**Fix.** A name that ends in `id`, and does not speak of signing in, is a thing's. A request that still has a credential's stand-in in its URL warns `session_not_sent`. A cookie that is named after a part of a site, such as `workspace` or `lastActiveOrg`, is spared if another plainly signs the user in there. Any other random value of an HttpOnly cookie is still held back from queries. Sparing all ids beside a named credential was tried, and leaked `sso_id` beside `JSESSIONID`.
Nor can a request settle it. A page is served alike without `ws`, and without an `sso_id` that would sign a thief in. The two sites can send the same bytes to members and to strangers, so whatever puts the one value into an index or another host's URL leaks the other. It is held back.

**Cost.** A credential that is named `member_id` stays in the URLs into which its site writes it, unless it is HttpOnly and in a query.

**Test.** `TestTheIDOfAThingStaysInItsURLs` in `internal/web/signin`, which also has the expected failure.
