# 5101. At a limit, a saved redirect lacks its target if a page also links to that

Status: open

**Found by** an independent check of crawling under load.

**Showed as** a saved redirect without its target, under `max_seconds`, `max_bytes` and `max_pages_per_host`. A seed was saved only as its redirect. Only the limit's own warning showed.

**Cause.** The seen-set admits the target once, as a link. `goTo` adds nothing for a URL that has been seen, and `passesLimits` goes by the queued entry.

**A design, not built.** Give the seen-set a mark for a redirect's target, and let a dropped or stopped link with that mark go on to the next key, as one does that a page embeds. It needs a new rank and a new kind of link in the frontier's encodings.
Links that `robots: links` or `max_linked_files` has dropped have the same mark as those of a limit, and would then fail twice.

**Test.** `lab/bugs/scripts/known/5101-limit_cuts_a_chain_of_redirects.py`.
