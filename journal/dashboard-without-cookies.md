# A dashboard without cookies or markup

The dashboard shows text that strangers chose, to a person who may hold the operator's token. This was decided by
reasoning; there was nothing to measure.

**Where the token lives.** A session cookie would need a defence against forged requests on every call, and a second
way into the API. The token stays in the tab's session storage and travels in the same header as any client's, so
another site has nothing to ride on. The price is that a script running on the page could read it, and that a new tab
has to sign in again.

**So no script may get in.** Pages are built from elements and text nodes. The content security policy allows only our
own files, and requires Trusted Types while permitting no policy, so the browser refuses any assignment to
`innerHTML`, including one added carelessly later. `TestHostileTextIsOnlyText` checks both in Chromium.

**Downloads.** A browser cannot add a header to a download that it streams to disk, and fetching an archive into a blob
does not work for a large one. A token in the URL would end up in histories and proxies' logs. The page asks for a link
with a signature instead: an HMAC over the tenant, one crawl, and an expiry 15 minutes away. Any coordinator can check it
and none stores it. At first that meant that revoking a token did not recall its links; now the HMAC covers the token's digest. An archive only grows at its
end, so its length is its ETag, and a client that resumes an earlier length gets the rest of that version.

**What the screenshots showed** (`FAIRSHARE_SCREENSHOTS=DIR go test ./internal/dashboard`). Pending URLs divided by the
rate gave "1 s left" for a crawl with 100,000 pages to go. The page now says "growing" while more URLs are found than
fetched, and gives a lower bound otherwise.
