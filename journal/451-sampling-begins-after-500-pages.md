# 451. Sampling begins after 500 pages

**The problem.** Under `render: auto`, three renders that found nothing closed a class of pages. An independent check built five kinds of small site at which that lost files in silence ([4406](bugs/4406-sampling-passes-over-pages.md)). Earlier rounds had answered such finds with finer classes, and with rules that explained a late find so that the crawl need not warn.

**The rule.** No likeness proves that a page loads nothing. So a crawl runs every page with scripts until it has run 500, and then warns of every page that it passes over.

| option | why not |
|---|---|
| more signs of likeness | each round found new sites that show no sign, or one that we do not read |
| `render: all` by default | a national crawl would need several hundred times its CPU |
| warn under `not_rendered` | most large crawls would have that warning, and it would hide a missing renderer |
| **run the first 500, and warn under a code of its own** | |

**The cost.** A WordPress site of 136 pages takes five times the CPU and 2.4 times the wait. A Next.js site of 35 pages costs what it did. [452](452-what-the-fixes-of-format-15-cost.md) has the runs.

**What went.** The log no longer has classes. `passedover.go`, which stored them only to decide whether to warn, is deleted. The log has one number, so a crawl that moves does not begin its 500 anew. A crawl of format 14 that is running at the upgrade runs 500 more pages, and does not warn of those that it had passed over before.

**Tests that were replaced.** Those of sampling now start as if 500 pages had been run, and demand the warning with the exact count where they demanded none: `TestAutoRendersOnlyWhereThatMayFindSomething`, `TestAutoWarnsOfThePagesThatItPassedOverAndGoesOnOnceASampleFindsSomething`, `TestAutoRendersThePagesThatHaveWhatTheirScriptsLookFor`, `TestALookAlikeThatGivesItsScriptsSomethingElseIsRendered`, `TestAdvertisingIsSampledAndTheAdviceGetsAllOfIt`, `TestACancelWouldCountWaitingLookAlikesAsSampled` and the test of the advice. The case of `not_rendered` in `TestAUserWhoFollowsAWarningsAdviceGetsThePage` has always started a renderer, and now looks for that advice. The two tests of a new holder's explanations became `TestANewHolderKeepsTheCountOfSampledPagesAndRunsThoseWithAGallery`. An independent check found the first forms of that test, and of those of advertising and of the cancel, weaker than the old ones. They were made stricter.
