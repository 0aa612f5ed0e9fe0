# 931. `fairshare save` of several URLs can succeed with a dead link, or another page's

Status: mended

**Found by** an independent check of the clients.

**Showed as** follows. `fairshare save A B` exits 0 and prints a link to cite for B although B redirects to a 404 or to a page that robots.txt forbids; the link gives 404. If B was not saved and differs from A only in case, A's link is printed for it.

**Cause.** `linksTo` (cli/save.go) takes any 3xx for served, and `Client.Capture` (api/client/captures.go) falls back on any line of that key.

**Fix.** Only a capture of the URL itself counts, or of that without the well-known idle parameters. The command reads each redirect's record, and gives a link only if the chain ends at a 2xx of the same crawl.

**Cost.** Two more calls for each redirect.

**Test.** `TestSaveGivesALinkOnlyToWhatEndsAtItsOwnPage` in `internal/cli`.
