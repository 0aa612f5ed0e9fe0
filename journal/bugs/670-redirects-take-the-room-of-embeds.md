# 670. Redirects take the room that max_pages keeps for embeds

Status: mended

**Found by** an independent check of the fix of [867](867-flush-puts-embeds-last.md). Format 10 has it too.

**Showed as** 1,444 of about 7,900 pages without a picture, in a crawl of 40 sites where some links and some pictures redirect.

**Cause.** One URL's room was kept for an embed that takes two, and none for held redirects. And the target of a link's redirect, which waits for room, could stand before embeds, which were then neither counted nor fetched.

**Fix.** Held redirects count, and a host's waiting embeds count with the redirects that its earlier ones have had, up to two each. Embeds pass such targets once room is short. The same crawl then had 1 to 5 such pages.

**Cost.** Links wait a little sooner. The room is still an estimate, and `embeds_not_fetched` tells what it has missed.

**Test.** `TestMaxPagesLeavesPagesWholeIfLinksOrEmbedsRedirect` in `internal/partition`. Only its case of embeds fails without the fix.
