# 2312. A busy worker shortens a PDF's text in silence

Status: mended

**Found by** an independent check of searching.

**Showed as** words missing from the end of a long PDF. This comes from reading the code.

**Cause.** The 30 s were real time, and nothing noted that they had run out.

**Fix.** On Linux they are the CPU time of the PDF's thread. A PDF that is cut short counts in `unread_pages`.

**Test.** `TestAHostilePDFCostsOnlyItsOwnTenant` in `internal/web/pdftext`.
