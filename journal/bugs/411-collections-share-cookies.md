# 411. In some browsers, one collection's pages can set cookies for all

Status: a limit

In a browser without credentialless frames, pages of two collections that are open at the same time can share cookies. [docs/limits.md](../../docs/limits.md#other-tools) says so.

**Found by** the browser test of public replay.

**Showed as** a cookie that a page of one collection had set for the whole domain, and that a page of another read.

**Cause.** Collections are names under one domain, and only a credentialless frame has a jar of its own.

**Fix.** Where the frame is not credentialless, its loader answers with `Clear-Site-Data: "cookies"`, so each link begins with an empty jar. Pages that are open at the same time still share it. No header or script of ours can prevent that: a sandbox without an origin allows no service worker, and a page can undo whatever runs at its own origin. Only an entry in the Public Suffix List parts the names, and only the domain's owner can ask for one.

**What stays.** All that is left to us is to keep two collections' scripts from running at once. [That was tried](../experiments/411-one-collection-at-a-time.patch): a page that opens has the other collections' tabs go to their views without scripts. The test's first tab then read no cookie, but it had lost its replay. A reader could not compare two collections' pages, and one that scripts build would go blank when a link is opened elsewhere. It was not kept.

**Cost.** In such a browser, opening a link clears the cookies of the archive's whole registered domain, also those of other replayed pages.

**Test.** `TestALinkToCiteIsReplayedInABrowserAtAnOriginOfItsOwn` in `lab/e2e`, with Chromium's attribute taken away, for pages that are opened one after the other. Firefox and Safari were not tried.
