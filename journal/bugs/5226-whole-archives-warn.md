# 5226. Four kinds of whole archive warn

Status: partly mended

**Found by** an independent check of the fixes to capture.

**Showed as** `not_rendered` for `#!top` at `max_pages`; a card whose teaser says PDF; `needs_browser` for a page with only a photo and a script, under `render: off`; and `url_blocked` for a counter's pixel that answers 400.

**Cause.** The fixes of 4404, 4406 and 4408 err towards a warning.

**Fix.** A linked route at a limit does not warn, and a long piece of a link's text names no file. **Still open:** the photo looks like an application's logo, and the pixel like a refused picture.

**Cost.** None.

**Test.** `lab/bugs/scripts/capture/5226-whole_archives_warn.py` is expected to fail.
