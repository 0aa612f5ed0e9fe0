# 4104. `site set` and `site add` wipe confirmed watch rules

Status: mended

**Found by** an independent check of the clients.

**Showed as** two patterns left of eight that were set at once; a selector that vanished when a second site of the domain was added; and a site without its rule after a table had changed its scope.

**Cause.** Sites with the same pages share one rule, but every call that sent a rule replaced it, whether or not the caller had seen it. The import of a table never looked at rules.

**Fix.** One type, `watchEdit`, makes every change. A rule is replaced only through a site that already shows it, and `watch_was` guards that. A site that comes to other pages adds to their rule, and a different selector gets 409. That also covers a `PATCH` that moves a site onto another site's domain. A table carries the rules in its first transaction.

**Cost.** Adding a site can now be refused for its selector.

**Test.** `TestNoChangeOfASiteLosesARule`.
