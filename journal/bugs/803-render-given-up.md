# 803. A gallery, a close button or a killed browser costs a page's render

Status: open
Still wrong: A page with a thousand pictures or a button that closes its window, or whose browser is killed, loses what its scripts add, with the warning `render_incomplete`.

**Found by** an independent check of capture.

**Showed as** none of five stories on such pages, and 27 of 30 after three kills.

**Cause.** Stand-ins for pictures are SVGs, which cost Chromium much CPU. A script may close the window. A stopped page gets no further round.

**Fix.** None has been tried yet.

**Test.** None in Go yet. See `capture/gallery_is_never_rendered.py`, `capture/close_button_ends_render.py` and `capture/killed_browser_loses_page.py`.
