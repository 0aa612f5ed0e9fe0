# 404. Secrets reach the WARC, the index, the log and other sites

Status: partly mended
Still wrong: A value that reads as a setting, a path, an id or a plain word still reaches pages' scripts, unless its name shows it to be a secret.

**Found by** an independent check of capture.

**Showed as** a token from a `Link` header in every output, and cookies of digits or letters at another site.

**Cause.** Links were kept unredacted, and only words that looked random got stand-ins.

**Fix.** Links and titles are redacted before they are kept. A word gets a stand-in unless it is known to be something else. So do the words of a phrase, and values of any length under names such as `pin` or `pw`. What is left cannot be hidden without breaking the scripts that go by it, such as those that choose a language or a plan.

**Cost.** A script may meet a stand-in for a harmless setting.

**Test.** `TestAPageGetsNoSecretThatLooksHarmlessAndKeepsWhatItGoesBy` in `internal/web/signin`.
