# 2031. A rating form is sent as a pager, and one piece of advice cannot help

Status: open
Still wrong: Under `posts: all` with `clicks: all`, a rating form with numbered buttons is sent as if it were a pager. A signed-in crawl that withholds its consent advises `clicks: all`, which cannot help.

**Found by** an independent check of the browser.

**Cause.** Numbered buttons look like those of a pager. A signed-in crawl accepts no notice under any setting ([1952](1952-signed-in-crawl-accepts-a-notice.md)), and the advice does not say so.

**Fix.** None was attempted.

**Test.** There is none yet.
