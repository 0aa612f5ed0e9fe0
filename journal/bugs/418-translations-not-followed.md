# 418. A translation that only `hreflang` names is not fetched

Status: open
Still wrong: A translation that only `<link rel=alternate hreflang>` names is not fetched, and nothing warns.

**Found by** an independent check of ordinary sites.

**Showed as** `/fr/` missing without a warning, at a site that links to it in no other way.

**Cause.** Of the links with `rel=alternate`, only feeds are followed.

**Fix.** [Following them](../experiments/418-follow-hreflang.patch) was undone. Where `/de/PAGE` puts German into the session, 18 of 20 plain pages were then saved in German (bug [502](502-language-in-session.md)). Each translation, and all that lies behind it, would need a visitor of its own.

**Test.** `TestATranslationIsALink` in `internal/web/links` is expected to fail.
