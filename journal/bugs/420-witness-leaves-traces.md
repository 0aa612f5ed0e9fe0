# 420. Comparing two visitors leaves traces

Status: mended

**Found by** an independent check of the fix for bug 453.

**Showed as** 5 of 5 downloads of `/get?ticket=N&lang=en` saved as "Expired", and 20 pages whose link back has the mark. That URL is saved too, so the link replays.

**Cause.** The [witness](../146-two-visitors-compared.md) is a real request in the seed's session.

**Until format 12.** [An attempt](../experiments/420-ask-for-the-link-first.patch) failed. If a link had a `ticket`, a `token` or the like, the second visitor asked for it before any witness, and a download stood. That saved these files, and was undone, since an independent check showed two new losses. An export that depends on the session was saved as a stranger gets it. And a one-time link that redirects to its file was used up, at a site where the witness had done no harm.
Two other designs were weighed, and not built. Asking for such links only once, last and with the seed's ids, loses those that expire, and puts the pages behind a help desk's `?ticket=4&lang=cy` into Welsh. Comparing on the link's page loses tokens that belong to the session. What is left to try is to keep the first answer until the verdict, which no task can do today.
Nothing shows beforehand that a GET will be remembered. Without the mark, a saved page would be fetched again. The comparison stays, since the searches and accepted terms that it saves are far commoner.

**Fix.** [No two pages share an id](../160-one-visitor-for-each-page.md), so nothing is compared, and a link that answers with a page or leads to a file is asked for once.

**Test.** `TestALinkThatRedirectsToAFileIsAskedForOnce` in `internal/partition`, and `TestOnlyAPageThatWritesItsNewIDIntoItsLinksIsAskedForAgain` in `internal/worker/pipeline`.
