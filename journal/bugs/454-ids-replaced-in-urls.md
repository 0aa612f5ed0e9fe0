# 454. An author's or a workspace's id is taken for a credential

Status: mended

**Found by** an independent check of capture.

**Showed as** pages under URLs to which no archived link leads, and a CDN's pictures lost, without a warning.

**Cause.** Any name with `auth` or `member` in it was a credential's, and so was the value of any HttpOnly cookie.

**Until format 12.** A name that ends in `id`, and does not speak of signing in, is a thing's. A request that still has a credential's stand-in in its URL warns `session_not_sent`. A cookie that is named after a part of a site, such as `workspace` or `lastActiveOrg`, is spared if another plainly signs the user in there. Any other random value of an HttpOnly cookie is still held back from queries. Sparing all ids beside a named credential was tried, and leaked `sso_id` beside `JSESSIONID`.
Nor can a request settle it. A page is served alike without `ws`, and without an `sso_id` that would sign a thief in. The two sites can send the same bytes to members and to strangers, so whatever puts the one value into an index or another host's URL leaks the other. It is held back.

**Its cost.** A credential that is named `member_id` stays in the URLs into which its site writes it, unless it is HttpOnly and in a query.

**Fix.** [The user decides](../161-the-user-decides-about-a-session.md): `session.public` names such an id, and the warning says so.

**Test.** `TestItsUserDecidesWhetherAnIDStaysInURLs` in `internal/web/signin`.
