# 504. Numbered folders and tables of figures are ended as traps

Status: open
Still wrong: Numbered folders and tables of figures can be left out as traps, with a warning.

**Found by** an independent check of ordinary sites.

**Showed as** 420 of 450 election results missing, with a warning.

**Cause.** The first page of a shape is always barren, and counts against its kind of link. New figures are ignored if the link has changed only words.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
