# 4410. A page's data can be saved as an error

Status: partly mended

**Found by** an independent check of capture.

**Showed as** the data of 5 of 6 pages saved as a 400. Each page asked one address for its session's token, and got the first page's.

**Cause.** A crawl has one capture for each URL, but one session for each page.

**Fix.** The browser looks for the earlier answer that has a long word which a call sends. That answer's record says under which cookies it was fetched. A `GET` that is refused is asked for again under those ids. The crawl warns `cookies_forgotten` if that helps.

To send every such call in that session at once would be simpler. But an API's key looks like a token, and one page's choice of language would then reach the data of all. To fetch the token anew for each page would leave replay with many answers for one URL.

**Cost.** A refused call takes one more request, or two if that does not help. Small embeds at sites with cookies have one more field in their records and in the index.

A site that answers a wrong token with the status 200 is not noticed. A `POST` is not sent twice, and so is still refused, with the warning `url_blocked`. We tried to send it in the token's session at once. An independent check then got the first page's data for all pages, at a site whose token is the same for everyone. It also got that by a `GET` that had rightly been answered with 404, which is now no refusal.

**Test.** `TestACallThatSendsAnotherPagesTokenGoesInThatPagesSession`, in Chromium. Its case of a `POST` is expected to fail.
