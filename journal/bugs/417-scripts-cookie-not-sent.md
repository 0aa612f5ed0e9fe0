# 417. A script's GET lacks the cookie that it has set

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** an empty list, and its 5 articles lost without a warning.

**Cause.** Only POSTs, and requests with a token against forgery, carried their page's cookies.

**Fix.** Any other call carries those that neither a response nor the session has given the page. They never replace the crawl's own. Counters' cookies are left out, and files get none. Such a request has a key of its own, so no visitor's page is saved with a script's cookie.

**Cost.** A URL of data can have two captures. As ever, the values of cookies do not tell requests apart: a random one would make each round of a render ask anew.

**Test.** `TestAScriptsGetHasTheCookiesThatItHasSetBesideTheSeeds` in `internal/renderer`.
