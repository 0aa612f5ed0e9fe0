# 5201. A site can show a rule that never applies

Status: partly mended

**Found by** an independent check of the fixes to sites.

**Showed as** an ignored line that still counted, after the site's scope had been widened.

**Cause.** A site that moves to a wider scope leaves its narrower rule behind, since other sites may rely on that. The narrowest rule applies. The fix of 4901 also no longer saw that `www.x/news/` and `x/news/` are one site.

**Fix.** Those two are one site again. **Still open:** the rule that is left behind, a rule for `www.x` beside one for `x`, and a single page that redirects more than once. The first needs to know whether another site has the same pages.

**Cost.** None.

**Test.** `lab/bugs/scripts/library/5201-site_rule_is_shadowed.py` is expected to fail.
