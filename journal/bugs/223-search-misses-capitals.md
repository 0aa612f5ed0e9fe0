# 223. A search misses Greek and Turkish titles in capitals

Status: mended

**Found by** an independent check with sites in many languages.

**Showed as** a search for εκλογες that did not find ΕΚΛΟΓΕΣ, and likewise for Iğdır.

**Cause.** Both sides were put in lower case, but one capital can have two small letters.

**Fix.** They go by way of capitals.

**Cost.** ı and i find each other.

**Test.** `TestASearchIgnoresCaseInAnyScript` in `internal/archive/collection`.
