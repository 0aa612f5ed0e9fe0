# 4411. A page can lack what it loads only with WebGL, on hovering or typing, or after six seconds, without a warning

Status: open

**Found by** an independent check of capture.

**How it shows.** Examples are a map, a menu that opens under the mouse, and the later pictures of a slide show. A list that a header pages, and a web worker's timer, are missed too.

**Cause.** The browser has no WebGL and no pointer, its clock runs for about six seconds, and it does not note what it has left.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/capture/4411-maps_need_webgl.py`, `lab/bugs/scripts/capture/4411-slideshow_is_cut_short.py`, `lab/bugs/scripts/capture/4411-mouse_never_hovers.py`, `lab/bugs/scripts/capture/4411-smaller_silent_gaps.py` are expected to fail.
