# 1931. Behind a proxy that decodes paths, an archived script reads a replay link's secret

Status: mended

**Found by** an independent check.

**Showed as** the link's front page, with the secret, in the hands of an archived script in Chromium. It needed nginx with a slash at the end of `proxy_pass`. The manual asks for unchanged paths, but replay works with that slash, so nothing told the operator.

**Cause.** The frame fetched any path below `.captures/` for the service worker. The browser takes `.captures/..%2f` for such a path, and nginx turns it into the link's own.

**Fix.** The server marks the answers that it has made without the secret, and the frame hands on no other. The frame also takes messages only from the origin that replays.

**Test.** `TestAPrivateWatchIsReplayedByALinkWhoseSecretNoScriptGets` in `lab/e2e`, and `TestNothingThatTheViewerIsToldHasTheLinksSecret`.
