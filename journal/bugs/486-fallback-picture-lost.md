# 486. What a script loads when a picture fails is lost

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** no fallback picture, and no warning.

**Cause.** Since 802 every picture that is still to come has a stand-in, which never fails, and its 404 brought no further round.

**Fix.** If a page listens for pictures' errors in any way, each picture that is still to come brings another round, also one that a click has asked for. So does any picture in a frame. A first fix spared JPEG, PNG, WebP and AVIF unless they had an `onerror`, and lost their fallbacks.

**Cost.** One more round for such pages, which are most of those of frameworks that add a listener to every picture.

**Test.** `TestWhatAScriptLoadsInPlaceOfAPictureThatTheSiteLacksIsSaved` in `internal/renderer`.
