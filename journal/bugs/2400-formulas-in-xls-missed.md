# 2400. A link in a formula of an old Excel file is missed

Status: mended

**Found by** an independent check.

**Showed as** no request and no warning for `=HYPERLINK("http://a.test/1")` in an `.xls` file. The same sheet as `.xlsx` or `.ods` gave the link.

**Cause.** The older files were searched only for URLs in UTF-16. Excel stores a formula's text in Latin-1 where it can, and states the text's length instead of marking its end.

**Fix.** A text of a formula is read by its length, in both encodings. The text counts as a link if it is a URL.

**Cost.** Formulas are not evaluated. So in an `.xls` file, `"http://a.test/"&A1` costs a request for `http://a.test/`.

**Test.** `TestTheLinksOfBooksAndOfficeFilesAreFound` in `internal/web/links`. One sheet that LibreOffice had saved in all three formats was tried once.
