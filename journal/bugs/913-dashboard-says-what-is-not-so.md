# 913. The dashboard says what is not so

Status: partly mended
Still wrong: The dashboard can mislead about what a deletion removes, about blocks, and about seeds without a scheme, which it may count as failed.

**Found by** an independent check of the dashboard.

**Showed as** *Delete* speaking of "0 pages" for the only copy, and not of cited links; "Becomes public again" while a second block remained; saved seeds counted as failed; and *View* opening the https address of a site that has only http.

**Cause.** Each dialog words its claim from one resource's fields.

**Fix.** *View* and *Share* look up the capture of a seed without a scheme, and *Schedule* keeps a crawl's metadata. The rest has not been tried.

**Test.** None yet.
