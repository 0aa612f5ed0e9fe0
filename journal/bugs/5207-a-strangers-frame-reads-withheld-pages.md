# 5207. A stranger's frame reads withheld pages

Status: open

**Found by** an independent check of the fix of [4308](4308-scripts-load-withheld-captures.md). Format 14 has it too.

**Showed as** an advertisement's script that read `/minutes` of the withheld site that framed it, in Chromium.

**Cause.** The viewer replays a page and all its frames at one origin. So a frame's script can do all that the page's can, even through `parent.fetch`. No check of a request can tell them apart.

**Fix.** None was built. These were weighed by reading:

- To refuse such frames, or to strip their scripts, hides maps, players and forums from the admin who must decide on the release. That is [5203](5203-a-withheld-page-lacks-its-embeds.md) again.
- A sandboxed frame has no origin, so the viewer's service worker would not serve it.
- Each such frame could get a loader in its own booth. Our outer frame would have to relay for several booths, and know which of them asks. That is the fix to try.

**Test.** `TestAStrangersFrameInAWithheldPageReadsNoOtherWithheldPage` in `lab/e2e`.
