# 174. A private collection replays by a link whose secret only our frame has

## The problem
A watch stores a style sheet once. Its later runs rely on that record, and do not fetch the file again. In a private collection, which is the default, *View* opened the WACZ of one run. So from the second run on, every page was shown without its styles. An independent check watched 200 pages of 20 sites, and found 0 of the 20 style sheets in the second run's WACZ with originals.

Two things were wrong. A private collection could not be replayed as a whole, and a download that claimed to stand alone did not.

## The link
The public pages already replay a whole collection, so a replay link is another way into the same code: `/.link/SECRET` takes the place of `/TENANT/NAME`. The secret is a MAC over the collection's id, an expiry, and the digest of the token that made it. Nothing is stored.

The hard part is that archived scripts run at the origin from which the viewer's service worker fetches captures. Whatever that worker can read, they can read. These options were weighed by reading, and only the last was built.

| the worker's credential | why not |
|---|---|
| the secret in its URLs | It lies in the viewer's IndexedDB. A script can send it anywhere. |
| a narrower secret, only for captures | A script can send that away too, and its receiver can read the collection for 12 hours. |
| an HttpOnly cookie at that origin | Scripts cannot read it, but it outlasts the tab. Other collections' pages are of the same site, and can set or clear cookies for the domain. Our own loader clears them in some browsers. |
| **none: the worker asks our frame** | Chosen. |

The worker posts each request to the loader, which posts it to the frame. The frame lies at another origin, has the secret in its address, and fetches only paths below `.captures/`. The server builds the links in those answers without the secret. What remains is inherent in replay: while its page is open, a script can load a capture whose URL it knows.

On one machine, a public link's frame is served from the very origin that replays, since each name below `localhost` is a site of its own. That would have given scripts the secret. A replay link's frame therefore lies at `link.LABEL.localhost`, which is of the same site as `LABEL.localhost`, but another origin.

**Withheld crawls.** People pass links on, so the link alone shows none. A token in the request does. A browser cannot send one when it navigates, so the dashboard opens an address that is good for a minute, sets a cookie at the frame's origin, and leads on to the plain link.

**Cost.** A link in an archived page does not open in a new tab, since that tab has no frame. Each capture passes through two more messages, which was not timed. Only Chromium was tried.

## The download
A run's head lists the records that it relies on. The export reads those entries from the other crawls' indexes, and merges them into its own rows as revisits without a record. The code that places the originals of revisits then places these too. The same check now finds 20 of 20.

A version's bytes must not change while a viewer reads it by ranges, but a running crawl comes to need more. The needs of an earlier version are in no head. So the first download of a version of a running crawl leaves a note of the needs in the crawl's folder. Leaving the embeds out until the run has ended would have been simpler, but *View* of a running run would have stayed bare.
