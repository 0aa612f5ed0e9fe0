# 5206. Replay loses pictures that follow the reader's window

Status: mended

**Found by** an independent check of the fix of [4412](4412-another-picture-in-replay.md), which had caused it.

**Showed as** blank pictures at 1920 by 958, for six of eight common formulas, such as `innerWidth - 40` by `innerHeight - 80`.

**Cause.** Both URLs had to have one height or one shape, and two windows rarely have. Margins could take only a tenth. And the crawl's screen of 800 by 600 counted for nothing.

**Fix.** A saved height that follows the window is evidence too. In a folder or a query, margins of 300 pixels, tenths and the screen count. File names keep the narrow rule, since banners and crops have their sizes there.

**Cost.** Two different pictures that differ only in such numbers in a query, as `?w=1024&h=768` and `?w=300&h=250` may, stand for each other. A script that puts `innerHeight - 80` into a file's name still loses its picture.

**Test.** `TestOnePictureIsNeverShownForAnotherThatIsOnlyNamedAlike` in `coordinator/public`.
