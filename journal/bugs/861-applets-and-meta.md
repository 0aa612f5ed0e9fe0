# 861. Applets and some meta elements are not followed

Status: mended

**Found by** an independent reading of the code.

**Showed as** missing classes and archives of applets, and missing files that only `twitter:image:src`, `citation_pdf_url` or a frame's `srcdoc` names.

**Cause.** An applet's `archive` was taken for one URL, without its `codebase`, and the others were not known.

**Fix.** `links/applet.go` follows HTML 4.01 for `applet`, `object` and `embed`. The meta elements and `srcdoc` are searched.

**Cost.** A first class that lies in an archive is also asked for by itself, and gets 404. Classes that only other classes name are not found.

**Test.** `TestEveryPlaceInWhichAFormatWritesAURLIsSearched`.
