# 265. The link to an embed's error shows a later capture

Status: mended

**Found by** an independent check of the clients.

**Showed as** the `id_` link of a picture's 404, which answered with a later crawl's 200.

**Cause.** So that pages replay whole, `choose` puts a later capture in the place of an embed's error, whoever asks.

**Fix.** The error has an exact link of its own, and 14 digits mean the nearest good capture. See [175](../175-one-exact-address.md). An earlier try [gave the error to an `id_` link with the capture's own second](../experiments/265-exact-links-are-not-mended.patch). That failed, since a tool asks for embeds with their page's timestamp, which is often that very second.

**Cost.** None.

**Test.** `TestTheExactLinkOfAnEmbedsErrorShowsItAlthoughALaterRunHasTheEmbed` in `internal/faulttest`.
