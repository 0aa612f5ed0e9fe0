# 110. Links to cite

## The problem
A library could not publish its archive: the longest link lasted 12 hours, and pywb showed a token to its visitors.
A link to cite must replay a page with its scripts, for a collection of any size. Those scripts are a stranger's, and any tenant can
archive a page that it wrote itself. We write no rewriter, and both viewers are under the GPL or the AGPL, so we ship neither.

## Which viewer, and how
Only the last was built. The others were judged from the viewers' sources.

| | why not |
|---|---|
| pywb behind the coordinator | Python on every coordinator, and rewriting takes our CPU for strangers |
| ReplayWeb.page on a WACZ of the collection | The browser loads parts of the index, and keeps them with the records, where no block reaches. Each block would move every offset |
| ReplayWeb.page on a WACZ made for one page | We do not know all that a page will ask for, and its links would lead nowhere |
| **its service worker alone, as a proxy to `id_` links** | It is an interface that the viewer does not promise to keep. A test pins 2.5.3 |

The service worker asks for one capture at a time and stores none. With `noPostToGet` it passes a POST's body on, as pywb does to a remote archive,
so one function of ours finds the capture for both. It does no fuzzy matching in this mode, so `standin.go` matches parameters that are
the time or a random fraction. We match nothing looser, since `page=2` must not answer for `page=3`.

## Keeping collections apart
A sandbox without an origin allows no service worker, and on one shared origin any page could rewrite the viewer's settings for all collections.
So each collection is replayed at a name of its own. That costs the operator a wildcard in DNS and in the certificate. Two guesses were wrong:

- *A frame at `NAME.localhost` inside a page at `127.0.0.1` will do for `up`.* Each name below `localhost` is a site of its own, and Chromium 156
  under Playwright's settings denied that frame its service worker. On loopback, the whole page now moves to the collection's name.
- *Origins are enough.* Cookies go by domains. Without the next measure, the browser test reads in one collection a cookie that another has set. The frame is now `credentialless`,
  which gives it a jar of its own. The price is that its storage lasts only as long as the page, so each link that is opened installs the viewer again (1.2 MB).
  Where a browser lacks the attribute, or denies such a frame its service worker, we replay without it: see [the limits](../docs/limits.md#tenants-and-strangers).

Firefox 153 replayed a page in both arrangements, once. Safari, and a real wildcard certificate, were not tried.

## Blocks
A block could have been polled for, with a lease of 2 s. Instead each request passes the barrier that the API's polls share. That takes up to
20 ms, of the 21 that a read takes, and leaves no time in which a coordinator serves what it should not. Only answers that are under way need the 2 s.

A block is compared with the capture that was found, by its key in the index, and not with what was asked. A property test holds that it covers every URL with the same key.
A revisit of a blocked capture is blocked too, though it lies outside the period. Such a link answers 451, and never shows a neighbour in its place.

## Memento
`memento-client` 0.6.1 and pywb 2.10 are in the tests (`go test ./internal/archive/export/interop -run Memento`). pywb 2.12 was tried once, with `cdx+` and with `memento+`.
Our first TimeMap marked its ends as `first memento` and `last memento`, as RFC 7089 allows. `memento-cli` takes only links whose relation is exactly `memento`,
and found nothing. Now only the TimeGate marks them.
