# 4410. A page's data can be saved as an error

Status: mended

**Found by** an independent check of capture.

**Showed as** the data of 5 of 6 pages saved as a 400. Each page asked one address for its session's token, and got the first page's.

**Cause.** A crawl has one capture for each URL, but one session for each page.

**Fix.** The browser looks for the earlier answer that has a long word which a call sends. That answer's record says under which cookies it was fetched. A `GET` that is refused is asked for again under those ids. A `POST` is not sent twice, so it gets them at once, but only if it names the word like a form's token.

To send every such call in that session at once would be simpler. But an API's key looks like a token, and one page's choice of language would then reach the data of all. To fetch the token anew for each page would leave replay with many answers for one URL.

**Cost.** A refused call takes one more request, or two if that does not help. Small embeds at sites with cookies have one more field in their records and in the index.

A site that answers a wrong token with the status 200 is not noticed. A `POST` whose token has another name is still refused, with the warning `url_blocked`.

**Test.** `TestACallThatSendsAnotherPagesTokenGoesInThatPagesSession`, in Chromium.
