# 2333. A box that a script watches is left without a warning

Status: mended

**Found by** an independent check.

**Showed as** nothing, although the box loaded a picture after 80 screens.

**Cause.** After 50 screens that load nothing the browser looks at a box's end, and took the box for text if the end loaded nothing either.

**Fix.** The render is cut short, with `render_incomplete`, if a script watches the box and a part of it was skipped.

**Cost.** Terms of use of over 50 screens warn for nothing if a script listens to them. So the case "beside terms that must be read" of `TestWhateverScrollsIsScrolled` now has terms of under 50 screens.

**Test.** `TestABoxThatIsNotScrolledToItsEndSaysSo` in `internal/renderer/browser`.
