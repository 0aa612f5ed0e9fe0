# 312. `--store-capacity` binds nobody, and old crawls are not charged

Status: open
Still wrong: Tenants can store more than `--store-capacity`, and crawls that retired under format 2 are not charged.

**Found by** an independent check of the operator's tools.

**Showed as** described above.

**Cause.** A tenant's equal part grew with what is stored. Format 2 kept no sum of retired bytes.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None in Go yet.
