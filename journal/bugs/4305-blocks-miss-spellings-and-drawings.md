# 4305. Blocks miss another letter case, and the words of a blocked drawing

Status: mended

**Found by** an independent check of the library.

**Showed as** `/Ärger` staying public after a block of `/ärger`, and a public search that found words which a script had copied from a blocked SVG `<object>`.

**Cause.** A block was compared by the index's key, which lowers only ASCII. And every `image/*` and style sheet counted as a file without words.

**Fix.** A block and a URL are also compared after Unicode's case folding and normalisation. The unfolded comparison stays, so no block covers less than before: the start of a URL in GBK can fold differently from the whole URL. Decomposing the accents was tried first, and made a block of `/cafe*` hide `/café`. The list of types without words now names raster pictures, sounds, films and fonts, and all else is a source. That includes style sheets from the browser's cache.

**Cost.** A block of a style sheet hides from the search every page that loaded it and to which scripts added text. Pages that format 14 saved have no record of such sources. The count of a block in ASCII, such as `/strasse`, can miss a capture that it hides, such as `/straße`.

**Test.** `TestABlockCoversWhatItNamesAndNoMore`, `TestABlockSaysHowManyCapturesItCovers`, and `TestBuiltTextNamesItsSourcesOnAnyHostButNoPhotograph` in Chromium. The last one replaces a test which asserted that a style sheet is no source.
