# 267. Some feeds and documents that a `<link>` names are not fetched

Status: mended

**Found by** an independent check of the clients.

**Showed as** feeds typed `text/xml` or `application/rdf+xml`, a page's PDF, and `rel=previous`, all missed without a warning.

**Cause.** `relationHop` did not list them.

**Fix.** It does, and ignores a type's parameters. RDF counts only if it is named like a feed, since a watch would fetch each article's metadata in every run. A style sheet in a comment for Internet Explorer is still left out, as today's browsers leave it.

**Cost.** A site that offers each page as XML or PDF has those saved too.

**Test.** Three of the examples of HTML in `links_test.go` of `internal/web/links`.
