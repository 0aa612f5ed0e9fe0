# 551. At a limit, an embed behind a check of cookies is saved as a circle of redirects

Status: mended

**Found by** an independent check of the core.

**Showed as** a saved page without its picture, at `max_bytes` or `max_seconds`. The archive had a 302 from the picture to the check and one back, and nothing warned of that. Another page had linked to the picture.

**Cause.** The limit stopped the link at its check, which was parked. The picture returned as an embed, and waited for that check. Since nothing else was left to fetch, the wait was ended, and the check was then asked for without its chain.

**Fix.** Before a limit ends any wait, the parked targets for which an embed waits go on as embeds. They stay awaited, and keep their chains (`partition/redirectstop.go`).

**Cost.** None.

**Test.** `TestAtALimitAnEmbedPassesTheChecksAtWhichItsLinkWasStopped` in `internal/partition`, also with a new holder or a lifted limit after each visit.
