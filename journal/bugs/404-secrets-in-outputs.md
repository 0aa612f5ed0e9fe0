# 404. Secrets reach the WARC, the index, the log and other sites

Status: partly mended
Still wrong: A value under four characters, or one that reads as a setting, a text, a path or a plain word within JSON, still reaches pages' scripts.

**Found by** an independent check of capture.

**Showed as** a token from a `Link` header in every output, and cookies of digits or letters at another site.

**Cause.** Links were kept unredacted, and only words that looked random got stand-ins.

**Fix.** Links and titles are redacted before they are kept. A word gets a stand-in unless it is known to be something else.

**Cost.** A script may meet a stand-in for a harmless setting.

**Test.** Only the script that showed it; it has no Go test yet.
