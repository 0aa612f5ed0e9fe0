# 2030. Some zoomable pictures get no tiles, and no warning

Status: open
Still wrong: A picture whose size a script computes, or whose viewer spells tiles unlike OpenSeadragon, replays only the tiles that the browser loaded. Nothing warns. An independent check also found the logo of a sitemap that XSL styles missing, and a film in a `div`'s `data-src`. Those two were not traced.

**Found by** the work on [pictures in tiles](../179-pictures-in-tiles.md).

**Cause.** Tiles are listed from a descriptor, or from an object in a script that has only literals. Only OpenSeadragon's spelling is listed, since each further spelling would double the requests.

**Fix.** None was attempted.

**Test.** `TestAPictureWhoseSizeAScriptComputesHasItsTilesOrAWarning` in `internal/web/links` is expected to fail. No test shows the other spellings.
