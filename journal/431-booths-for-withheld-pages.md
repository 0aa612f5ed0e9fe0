# 431. A withheld page runs in a booth of its own

## The problem
Under a replay link, our frame fetches captures for the viewer ([174](174-replay-links.md)). It did so with the cookie of a signed-in reader, whichever page asked. So any archived script could read a signed-in crawl's pages, and send them away (bug 4308).

## Options
These were weighed by reading. Only the last was built.

| option | why not |
|---|---|
| Show withheld pages without scripts | An admin looks through such a crawl before releasing it, and must see what the public will. |
| Send the cookie only while a withheld page is shown | Only scripts can tell the frame which page that is. And the service worker asks any open loader of its origin, so a script in one tab could use the frame of another. |
| One more origin for all withheld pages | A signed-in crawl may save strangers' pages too, and one such crawl's scripts would read all others. |
| **An origin for each host of each withheld crawl** | Chosen. The code calls that a *booth*. |

The server makes a frame for one booth. The frame names the booth in a header of each request that it relays. A part of the path would not do, since a proxy that decodes `..%2f` would let a script choose it.

A booth serves no document of another booth, since that would run at its origin. The viewer then shows its page for a missing capture, and reports the URL. The frame already asks the server about each reported URL, so it learns of the other booth, and replaces itself.

## What failed
The frame first used `location.reload()`. In Chromium, Back then put the old booth's loader into the new frame, which rightly ignored it, and the page never came. The frame now restores its last address and calls `location.replace`.

## What remains
An index names only the first page that led to an embed. So the pages of one crawl share its embeds, apart from those at a seed's domain, where the crawl may have been signed in. An import has no seeds, so its pages share all its files but the HTML of other hosts.

That rule hid [some of a page's own embeds](bugs/5203-a-withheld-page-lacks-its-embeds.md). And [a stranger's frame](bugs/5207-a-strangers-frame-reads-withheld-pages.md) runs in the booth of its page.

A script can still lead the tab to a withheld page, which ends that script. Only Chromium was tried.
