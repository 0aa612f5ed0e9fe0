# 2386. A link that all pages share loaded only the first pages' data

Status: mended

**Found by** an independent check of the lessons. The last release lost some of this data too, through a window's memory of routed links.

**Showed as** missing comments, with no warning. Each of 16 pages had a link to `/comments`, whose script changed the address and fetched `/comments?post=N`. Under `render: all`, the crawl saved the comments of two pages.

**Cause.** A press taught the lesson "a router has taken this link" unless it waited for an answer. On a page's second load the archive has the answer, so nothing waited, and later pages left the link alone.

**Fix.** A press during which the archive has answered a script's call teaches nothing, unless the call was for a router's data.

**Cost.** The 35 pages of Next.js in `lab/cost/render` took 44.5 and 38.9 CPU-seconds, against 36.5 and 34.5 without the fix. The wait and the number of URLs were about the same.

**Test.** `TestALinkThatAllPagesShareLoadsEachPagesOwnData` in `internal/renderer`.
