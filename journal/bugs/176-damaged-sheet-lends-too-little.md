# 176. What a damaged style sheet leads to is lost with its deleted run

Status: mended

**Found by** following up [a lead](../135-leads-on-format-9.md) of an independent check.

**Showed as** a picture that was gone for good in a simulation. A later run had fetched a page's style sheet, and was deleted while the store lacked its file, which was then put back.

**Cause.** The search for a crawl's loans took a record that it could not read for one that leads nowhere, and reported nothing. So did that for the runs of format 8.

**Fix.** Both report the damage, so a replica restores it. The loans that are found count at once, and the crawl stays whole and unmatched until the rest is known. The runs of format 8 still pass over damage once a user has deleted them, or they could never be erased.

**Cost.** A damaged run that has mended another is kept whole until it is restored, or that other is deleted.

**Test.** `TestWhatAMendedStyleSheetLeadsToIsKeptWhileThatIsLost` in `internal/faulttest`.
