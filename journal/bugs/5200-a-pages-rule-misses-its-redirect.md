# 5200. A single page's rule does nothing if the page redirects

Status: mended

**Found by** an independent check of the fixes to sites.

**Showed as** a clock that counted as a change, under a rule for `/` that redirects to `/en/`.

**Cause.** The fix of 4901 made the rule exact, and the redirect has no text.

**Fix.** The target of a seed's redirect takes the rule of the page that has redirected to it. Only the last step of a chain is known: see [5201](5201-a-sites-rule-is-outranked.md).

**Cost.** One lookup for each such capture that is compared.

**Test.** `TestASinglePagesRuleFollowsItsRedirect`.
