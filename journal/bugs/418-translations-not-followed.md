# 418. A translation that only `hreflang` names is not fetched

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** `/fr/` missing without a warning, at a site that links to it in no other way.

**Cause.** Of the links with `rel=alternate`, only feeds are followed.

**Until format 12.** [Following them](../experiments/418-follow-hreflang.patch) was undone. Where `/de/PAGE` puts German into the session, 18 of 20 plain pages were then saved in German (bug [502](502-language-in-session.md)). Each translation, and all that lies behind it, would need a visitor of its own.

**Fix.** [No two pages share an id](../160-one-visitor-for-each-page.md), so translations are followed. A crawl that is a single visitor leaves them out, and warns.

**Test.** `TestATranslationIsALink` in `internal/web/links`.
