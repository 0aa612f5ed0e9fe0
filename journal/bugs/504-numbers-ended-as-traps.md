# 504. Numbered folders and tables of figures are ended as traps

Status: open
Still wrong: Numbered folders and tables of figures can be left out as traps, with a warning.

**Found by** an independent check of ordinary sites.

**Showed as** 420 of 450 election results missing, with a warning.

**Cause.** The first page of a shape is always barren, and counts against its kind of link. New figures are ignored if the link has changed only words.

**Fix.** Three tries failed. Each graded a page with a new number as numbered if it lies in its parent's folder: at any depth, only within two steps of a fresh page, and also only if the step is all digits or has none. Each took loops of relative links and filters in folders beyond their tests' bounds, with up to 8,216 URLs still queued. Whether those would have ended was not measured.

**Test.** Its script in `lab/bugs` is expected to fail.
