# 1954. A viewer that polls or waits loses its pages, and a long text warns

Status: mended

**Found by** an independent check.

**Shows as** 1 or 2 of a viewer's 20 pages, without a warning. Terms of use in a small box gave a false `render_incomplete`.

**Cause.** A box without a listener was left after four idle screens. A step lasted 500 ms, so a viewer that waits for a longer rest never had one. A box with a listener warned after 50 screens, although it had never loaded anything.

**Fix.** Before a box is left, the browser looks at its end, and goes on if that loads something. A step in a box with a listener lasts 1.1 s of the page's clock.

**Test.** `TestWhateverScrollsIsScrolled` in `internal/renderer/browser`.
