# review 33: one failing page can stop the renders of a crawl with many seeds

**This bug is open.**

**How it showed.** In a simulated crawl with 608 KB of seeds, every call to a renderer about one page failed. None of the other 23 pages was rendered. With 406 KB of seeds all of them were.

**The cause.** Each call carries the crawl's terms, and a crawl's calls may take 1 MiB together (`hasRoomForJob`). So beyond 512 KiB only one fits. A call that has failed keeps its room while it waits to be repeated, until the crawl gives up all its pages with the warning `not_rendered`.

**Why it is not mended.** No fix was built. Simply not to count failed calls would lift the bound just when renderers are refusing them. A fix would have to pass the room from page to page, and keep one pause for the whole crawl.

**Test.** `TestAPageWhoseCallsKeepFailingHoldsUpNoOtherInACrawlOfManySeeds` in `partition`, which is expected to fail.
