# 802. The renderer's bounds and blind spots are silent

Status: open
Still wrong: A page that is very heavy, keeps its content in another origin's frame, or is served with status 404 can lose what its scripts add, without a warning.

**Found by** an independent check of capture.

**Showed as** links that were missing after 5 s of CPU, a file of 20 MiB, 2,000 URLs or 10,000 links, and on pages that `render: auto` passes over.

**Cause.** These bounds drop content and return no reason. Frames are read only through their parent.

**Fix.** None has been tried yet.

**Test.** None in Go yet. See `capture/render_bounds_silent.py`, `capture/render_blind_spots.py` and `known/auto_render_skips_pages.py`.
