# 931. `fairshare save` of several URLs can succeed with a dead link, or another page's

Status: open
Still wrong: `fairshare save` of several URLs can succeed with a dead link, or another page's.

**Found by** an independent check of the clients.

**Showed as** follows. `fairshare save A B` exits 0 and prints a link to cite for B although B redirects to a 404 or to a page that robots.txt forbids; the link gives 404. If B was not saved and differs from A only in case, A's link is printed for it.

**Cause.** `linksTo` (cli/save.go) takes any 3xx for served, and `Client.Capture` (api/client/captures.go) falls back on any line of that key.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
