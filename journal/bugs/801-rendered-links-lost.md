# 801. Harmless markup, or a page that reloads once, costs all that scripts add

Status: mended

**Found by** an independent check of capture.

**Showed as** none of five stories, without a warning, on pages with the text `<style>` in a script, a form named `URL`, or a script that sets a cookie and reloads.

**Cause.** Styles were cut out of the markup by a pattern. Our scripts read names that a page can hide, and one that threw passed for an empty result. A navigation stops Chromium's parser even if it is refused.

**Fix.** A cut stays within one style or script element. Our scripts read the document through its prototype, and keep their own references to the built-ins. If one still throws in the page's own frame in the last round, the crawl warns `render_incomplete`. A page that reloads, or leaves before it is parsed, is loaded again while it stores something new, up to three times. One that never gets past its reload is warned of too.

**Cost.** Such pages are run up to four times in a round. A frame that reloads is the browser's own matter, as before.

**Test.** `TestNoHarmlessHabitCostsAPageItsLinks` and `TestARenderThatCouldNotSeeThePageSaysSo` in `internal/renderer/browser`.
