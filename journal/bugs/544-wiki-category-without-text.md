# 544. A wiki loses the articles of a category without a text

Status: mended

**Found by** an independent check of ordinary sites, as a lead.

**Showed as** articles of MediaWiki missing that only such a category lists.

**Cause.** Its only link has `action=edit&redlink=1`, which is a known trap.

**Fix.** Such a link is followed if its title is a category's.

**Cost.** A request for each such category.

**Test.** `TestACategoryWithoutATextIsNoTrap` in `internal/crawl`.
