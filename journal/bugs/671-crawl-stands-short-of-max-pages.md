# 671. A crawl stands still just short of max_pages

Status: mended

**Found by** an independent check of fixes. Format 10 has it too.

**Showed as** 7 of 302 crawls that stayed `running` a page short of `max_pages`, on a site that checks cookies at another host. On the simulated clock, some such crawls went on after 15 minutes, when a held redirect was given up. Most still stood after 40, with nothing left to expire.

**Cause.** A host is forgotten while its only page waits at another host's check. When the page came back, the host had nothing in the frontier and no saved page, so it passed for a third party. Only a link that was taken from the frontier corrected that. All of a third party's URLs count as embeds, so the last room was kept for the page as an embed, and denied to it as a link.

**Fix.** A host stops being a third party in `putBack`, through which every page joins its queue.

**Cost.** None.

**Test.** `TestAPageThatComesBackFromAnotherHostsCheckGetsTheLastRoomOfMaxPages` in `internal/partition`.
