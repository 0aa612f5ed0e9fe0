# 2940. Workers compile PDFium for a collection that has no PDF

Status: mended

**Found by** [a run of the old checks](../340-old-bugs-checked-on-format-14.md), among faults. No release had it.

**Showed as** a child process of about 450 MiB on two workers, each of which had taken 9 s of CPU. The sites had only pages, style sheets and pictures.

**Cause.** A job of indexing whose worker has died is repeated with care: the child process for PDFs then reads all its pages. That child compiled PDFium when it started, and stays for ten minutes.

**Fix.** The child compiles PDFium when its first PDF comes.

**Test.** `TestAPageIsReadWithoutCompilingPDFium` in `internal/web/pdftext`.
