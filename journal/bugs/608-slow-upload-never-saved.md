# 608. At a slow store, a large file is fetched without end

Status: open
Still wrong: A large file whose upload runs far below 1 MiB/s is fetched again and again, and never saved.

**Found by** an independent check of the way of a page.

**Showed as** a commit that was rejected as too old each time.

**Cause.** `StorePage` names its extent for an upload of 1 MiB/s.

**Fix.** None has been tried yet.
