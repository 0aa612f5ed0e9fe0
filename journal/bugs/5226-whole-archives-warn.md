# 5226. Four kinds of whole archive warn

Status: partly mended

**Found by** an independent check of the fixes to capture.

**Showed as** `not_rendered` for `#!top` at `max_pages`; a card whose teaser says PDF; `needs_browser` for a page with only a photo and a script, under `render: off`; and `url_blocked` for a counter's pixel that answers 400.

**Cause.** The fixes of 4404, 4406 and 4408 err towards a warning.

**Fix.** A piece of a link's text of over 40 bytes names no file. **Still open:** a shorter teaser, and the route at a limit. Sparing linked routes while the crawl is at its limit did not end that warning, and was taken out. The photo looks like an application's logo, and the pixel like a refused picture.

**Cost.** None.

**Test.** `lab/bugs/scripts/capture/5226-whole_archives_warn.py` is expected to fail.
