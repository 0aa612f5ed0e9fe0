# 420. Comparing two visitors leaves traces

Status: open
Still wrong: Before a link such as `?lang=cy`, a crawl asks for its page with `fairshare-check=1`. That uses up a link that works only once, and a site that remembers its visitor's last URL can put that one into its links back. Nothing warns.

**Found by** an independent check of the fix for bug 453.

**Showed as** 5 of 5 downloads of `/get?ticket=N&lang=en` saved as "Expired", and 20 pages whose link back has the mark. That URL is saved too, so the link replays.

**Cause.** The [witness](../146-two-visitors-compared.md) is a real request in the seed's session.

**Fix.** None. Nothing shows beforehand that a GET will be remembered. Without the mark, a saved page would be fetched again. The comparison stays, since the searches and accepted terms that it saves are far commoner.

**Test.** `lab/bugs/scripts/capture/420-witness_leaves_traces.py`.
