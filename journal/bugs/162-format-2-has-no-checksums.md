# 162. A wrong bit of format 2 passes the upgrade

Status: a limit

**Found by** sorting `docs/limits.md` against the brief. It had an expected failure, but no line among the known issues.

**Showed as** a damaged value that is taken for sound.

**Cause.** That release stored no checksums, and a lone coordinator has no second copy.

**Fix.** None is possible: the damaged disk could as well have been written so.
