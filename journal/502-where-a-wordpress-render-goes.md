# 502. Where the CPU of a WordPress page's render goes

**The problem.** Since every page of a small crawl is run, the WordPress site of `lab/cost/render` takes five times the CPU ([452](452-what-the-fixes-of-format-15-cost.md)). We had expected three to four.

**The measurement.** A build that noted the browser's CPU after each step ran the site's 136 pages once. The browser took 62 s, and the renderer's own process 13 s.

| step | CPU, s | needed? |
|---|---|---|
| Accept the notice, and scroll the page again | 14.9 | Yes. A consent can free what loads on scrolling |
| Scroll | 12.9 | Yes |
| Load | 11.0 | Yes |
| Tick "Save my name…" below the comments, and scroll the page again | 8.0 | **No.** Its name has the word "cookies", so it counted as a consent |
| Run the timers | 3.9 | Yes |
| Find the controls | 3.7 | Yes |
| Press 2,727 links, and "Skip to content" | 4.3 | Yes. A script may take any over |
| All else | 3.7 | |

**The change.** A box in a form for a message is still ticked. The page is scrolled again only if that has led to a request.

| three runs in turn | ecf4331f | before | now |
|---|---|---|---|
| CPU-seconds | 17.6, 18.6, 15.8 | 74.9, 86.6, 78.3 | 78.8, 71.7, 63.4 |
| wait, s | 14.2, 14.1, 13.9 | 35.6, 39.7, 36.2 | 37.3, 34.7, 30.7 |
| URLs saved | 680, 684, 682 | 682, 684, 682 | 684, 684, 682 |

    lab/cost/render --dir DIR --bin OLD --bin BEFORE --bin NOW --runs 3 wordpress

These ran on three cores of a machine whose other cores were busy. By the medians, a crawl now takes 4.1 times the CPU of ecf4331f, where it took 4.4. The runs overlap, and the first was worse. The steps' own times show the gain better: the tick fell from 8.0 s to under 2.3.

**What stands in the way.** The two scrolls are 45% of the browser's CPU. Each screen needs a frame, since only that tells a page's observers. To skip the second scroll where nothing listens would lose the pictures of a script that polls. Most real sites listen anyway. That was not built.
