# 486. What a script loads when a picture fails is lost

Status: partly mended
Still wrong: A picture that a script loads in place of a missing JPEG, PNG, WebP or AVIF is not saved if the script uses `addEventListener` for that, or runs in a frame.

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** no fallback picture, and no warning.

**Cause.** Since 802 every picture that is still to come has a stand-in, which never fails, and its 404 brought no further round.

**Fix.** A picture with an `onerror` brings another round. So does any but a JPEG, PNG, WebP or AVIF by its name, if the page listens for pictures' errors in another way, or it lies in a frame.

**Cost.** One more round for such pages. A fallback for those four kinds is still not found through `addEventListener` or in a frame: some frameworks add a listener to every picture, so that would cost most of their pages a round.

**Test.** `TestWhatAScriptLoadsInPlaceOfAPictureThatTheSiteLacksIsSaved` in `internal/renderer`. `lab/bugs/scripts/capture/486-listener_of_photograph.py` shows the rest.
