# 2030. Some zoomable pictures get no tiles, and no warning

Status: mended

**Showed as** this. A picture whose size a script computes, or whose viewer spells tiles unlike OpenSeadragon, replays only the tiles that the browser loaded. Nothing warns. An independent check also found the logo of a sitemap that XSL styles missing, and a film in a `div`'s `data-src`. Those two were not traced.

**Found by** the work on [pictures in tiles](../179-pictures-in-tiles.md).

**Cause.** Tiles are listed from a descriptor, or from an object in a script that has only literals. Only OpenSeadragon's spelling is listed, since each further spelling would double the requests.

**Fix.** [A tile that nothing has listed is evidence](../202-tiles-and-files-without-a-sign.md), and the crawl warns. So it does of a descriptor that a script computes. The embeds that an XSLT sheet writes out are fetched, and so is a film or a sound in any `data-` attribute.

**Test.** `TestAPictureWhoseSizeAScriptComputesHasItsTilesOrAWarning` and `TestFilesThatOnlyListsAndViewersNameAreFound` in `internal/web/links`, and the cases of `tiles_left_out` in `internal/faulttest/advice_test.go`.
