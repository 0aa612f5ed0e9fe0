# A test's page cancelled its own request

**How it showed.** On busy cores `TestAwkwardPagesConverge/a service worker` took four rounds, where it allows three. The archive was whole.

**The cause** was in the test's page. Its service worker gave two URLs to one `addAll`, which cancels the rest as soon as one fails.
In the second round both are missing, and the first could fail before Chromium had asked for the second. That one was then found a round later.

**The fix.** The worker has an `addAll` for each URL, and waits for both. It still installs only if both are served, and the test wants the same URLs in the same three rounds.

**What shows it.** The two pages took turns on busy cores. The old one needed a fourth round in 20 of 1,194 crawls, and the new one in none of as many.

**The cost** is none. A real page that cancels its own requests can still take a round more for each, within the 12 that a page may have.
