# 841. Scripts get digits for plain words of a session

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** applications that asked for a sign-in, or for made-up URLs, without a warning.

**Cause.** Any word of four letters got a stand-in, although scripts build items' names and URLs from such words, and compare ids.

**Fix.** Pages keep the words that are in items' names anyway, the short parts of a value, numeric ids within JSON, and plain words in localStorage. A telling name still hides any of them. [481](481-token-in-item-name.md) corrects this.

**Cost.** A secret that is such a word, under a name that tells nothing, reaches scripts: see [404](404-secrets-in-outputs.md).

**Test.** `TestScriptsGetTheWordsByWhichTheyFindThings` in `internal/web/signin`.
