# W5: a robots.txt that broke off allowed what it forbade

**How it showed.** After a stall or a broken chunk, the lines that had arrived were kept for a day as the whole file. A tenant that must obey robots.txt could bring that about with a short `fetch_timeout_ms`.
So could a header such as `If-Modified-Since`, since a 304 allows everything.

**The fix.** Any cut but that at 512 KiB is trouble for robots.txt, whoever's limit it was: the host's pages wait, and the file is asked for again. Headers that begin with `If-` are left out of its request.
A file without a length, which ends with its connection, cannot be told from a whole one, unless it is compressed. Then its coding must have ended too.

**Tests.** `TestABodyThatBreaksOffIsNoAnswer` and `TestACrawlsConditionsDoNotHideRobotsRules`.

**The cost.** A crawl whose time limit is too short for a site's robots.txt gets nothing of that site, and a warning.

**Checked independently.** A crawl cannot set `Range` or `Accept-Encoding` to hide rules. But a 404 or a redirect whose body broke off had become trouble too, so a site with a faulty error page was never crawled. Their heads say all, and count again.
