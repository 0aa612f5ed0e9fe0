# 1950. A language button is taken for a wall

Status: mended

**Found by** an independent check.

**Shows as** a site that is saved twice, and replays in German, without a warning. Its pages have a button that sets a cookie and reloads.

**Cause.** The words `document.cookie` in the button's code made it a notice's button, and any such button that stayed after a reload gave the crawl its cookie.

**Fix.** A control that does not say yes counts only if its page shows next to nothing else. Outside a notice, its page must also be a seed or a redirect's target. A page that asks for a password is never a wall.

**Test.** `TestAnOrdinaryBannerOrSwitchIsNoWall` in `internal/renderer`.
