# W9: behind a 301, the command line reported changes that it had not made

With `http://` in `FAIRSHARE_URL` and a proxy that redirects to https, `delete`, `set` and `crawl --detach` exited with 0, and nothing had changed.
After a 301, 302 or 303, Go's client repeats any call as a GET, and the answer to that passed for the change's. `fairshare status .` was redirected to the list, and panicked.

The client now follows no redirect that changes the method, and its error names the address to use. It sends no path that a server would redirect to another call.

**Test:** `TestNoChangeIsReportedThatARedirectHasTurnedIntoARead`. **Cost:** none.

Checked independently by reading it for other redirects, and by undoing it, which the test noticed.
