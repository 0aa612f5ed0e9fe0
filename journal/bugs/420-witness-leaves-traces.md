# 420. Comparing two visitors leaves traces

Status: partly mended
Still wrong: Before a link such as `?lang=cy`, a crawl asks for its page with `fairshare-check=1`. That uses up a link that works only once, unless it has a `ticket`, a `token` or the like and gives any visitor a download without a redirect. A site that remembers its visitor's last URL can put that one into its links back. Nothing warns.

**Found by** an independent check of the fix for bug 453.

**Showed as** 5 of 5 downloads of `/get?ticket=N&lang=en` saved as "Expired", and 20 pages whose link back has the mark. That URL is saved too, so the link replays.

**Cause.** The [witness](../146-two-visitors-compared.md) is a real request in the seed's session.

**Fix.** If the witness would have the link's ticket, the second visitor asks for the link first. A download stands. Any other answer is dropped, and a new second visitor is compared as before.
A page cannot stand so, since "that is not your token" is a page too. Two other designs were weighed, and not built. Asking for such links only once, last and with the seed's ids, loses those that expire, and puts the pages behind a help desk's `?ticket=4&lang=cy` into Welsh. Comparing on the link's page loses tokens that belong to the session.
Nothing shows beforehand that a GET will be remembered. Without the mark, a saved page would be fetched again. The comparison stays, since the searches and accepted terms that it saves are far commoner.

**Cost.** Such a download warns `cookies_forgotten`, since nothing has shown that the seed's visitor would get the same. A page with a ticket takes one more GET, and the HEADs of another visitor.

**Test.** `TestNoComparisonUsesUpADownloadsTicket` in `lab/e2e`. `lab/bugs/scripts/capture/420-witness_leaves_traces.py` shows the rest.
