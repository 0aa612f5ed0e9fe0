# 2046. Changes are answered late on a slow store

Status: open
Still wrong: On a store that is slow or loses answers, changes take longer than row 78 of `lab/promises` allows.

**Found by** `lab/promises` with the faults `store-slow` and `store-loses-answers`. Format 11 breaks the row too.

**Cause.** It was not traced.

**Fix.** None was attempted.

**Test.** There is none yet.
