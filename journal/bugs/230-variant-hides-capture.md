# 230. A public link can give 404, or another page, once a variant of its URL has a capture that is nearer in time

Status: open
Still wrong: A public link can give 404, or another page, once a variant of its URL has a capture that is nearer in time.

**Found by** an independent check of the clients.

**Showed as** follows. A collection has a good capture of a URL. Once a variant (http, no final slash, other case) has a capture that is nearer by over a day, the URL's TimeGate and its links at that time end in 404 "no capture of that page" if the variant redirects to it, or silently show another page (`?v=abc` for `?v=AbC`). 6 of 6 links. The script imports the captures to set their dates; by reading, `only_new` makes the same state when a new spelling redirects to a skipped article.

**Cause.** `request.choose` (coordinator/public/memento.go) ends its search for the URL itself at `sameVisit`, and `request.send` (send.go) then gives `errNotArchived`.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
