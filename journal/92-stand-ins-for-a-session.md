# 92. Pages get stand-ins for a session's secrets

## The problem
A `Cookie` in `headers` reached only the seed's host, so a sister host answered as to a stranger, and a site that keeps its token in localStorage could not be crawled at all.
But a script that can read a token can put it into any URL, and the crawl would fetch that, commit it to the frontier and archive it.

## The options
| | why not |
|---|---|
| Search requests for the secrets | A script that reverses the token gets past it |
| Send nothing to other sites from a page that can read the session | It loses every picture that an API names at a CDN |
| Encrypt scripts' headers in the frontier | It keeps the store clean, and stops no leak |

None was built. **The browser never gets a secret.** Each secret word is replaced by one of the same length, and the worker puts the real one back as it sends a request to that word's own site.
The frontier, the logs and the records have only stand-ins, whatever a script does. We replace words and not values, since a word has the same form in a header, a URL and JSON.
A JSON Web Token keeps its claims, which scripts read, and loses its signature. `HttpOnly` cookies never reach the browser.

What it costs: a script that computes with its token, as for a signature, or whose API is at another registered domain, is not signed in.
Plain words and values of under eight characters are left as they are, since scripts go by them.

## What we had missed
- **A site can repeat the secret.** `/out?TOKEN` redirected to another site with the real token. Heads and targets now get the stand-in back. A body is archived as it came.
- **The jar is committed.** A renewed session id would have lain in the store in the clear. The worker that gets a cookie seals it with a key made from the crawl's secrets, so the holder needed no change.
- **Redaction breaks checks against forgery.** The browser gets `XSRF-TOKEN=[redacted]` from the record, and the script repeats that in a header. The worker fills in the cookie that it is about to send.
- **The browser allowed every origin to read every answer,** since the crawl had named none. With a session, an advertisement's frame could have read the account page. Sites that have secrets now need their own permission.
- **`<img src="/logout">`** was an embed, and so no action.
- **Replay has no localStorage,** so the page asked for nothing. ReplayWeb.page fills it from `WARC-JSON-Metadata`, where we put the keys, flags, times and settings, and `[redacted]` for all other text.
  In that viewer a page with a bearer token, and two with rotating tokens against forgery, then showed their paid text.

## The end of a session
A 401, a redirect to sign in and a deleted cookie are plain. Most paywalls answer 200. So we also warn if a site's seed offered only to sign out, and a later page offers only to sign in.
Cookies of analytics expire within minutes, so only those count whose name or `HttpOnly` speaks of a credential.

    FAIRSHARE_TEST_LONG=1 go test ./internal/renderer -run Session
