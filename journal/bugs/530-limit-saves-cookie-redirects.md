# 530. At a limit, articles are saved as their check of cookies

Status: mended

**Found by** an independent check of the core.

**Showed as** one or two articles of a crawl saved as a bare 302, without a warning.

**Cause.** The limit drops the check's URL, and `reviewRedirects` then saves the held redirect.

**Fix.** A held redirect that may come back lends its room within the limits to one request at a time, so its check can be asked. If that room is then gone, or a limit has stopped its target, the redirect is itself a link beyond the limit, and is not saved (`partition/redirectroom.go`).

**Cost.** At a limit, the last page saved may be the target of a temporary redirect that found no room.

**Test.** `TestNoLimitSavesAPageAsTheRedirectToItsCheck` in `internal/partition`.
