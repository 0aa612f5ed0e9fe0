# 2295. Ordinary pictures pass for tiles

Status: mended

**Showed as:** `/index_files/2019/05_12.jpg` warned `tiles_left_out`.

**Found by** an independent check.

**Cause.** Any three numbers counted as a level, a column and a row.

**Fix.** The level must have room for the tile. `/gallery_files/12/3_4.jpg` still warns, since a real tile has that name.

**Test.** The cases of `IsNameOfTile` in `internal/web/tiles`.
