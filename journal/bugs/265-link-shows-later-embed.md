# 265. The link to an embed's error shows a later capture

Status: open
Still wrong: If an embed was saved as an error or cut short, and a later crawl has it whole, the link to the first capture shows the later one, with that one's date.

**Found by** an independent check of the clients.

**Showed as** the `id_` link of a picture's 404, which answered with a later crawl's 200.

**Cause.** So that pages replay whole, `choose` puts a later capture in the place of an embed's error, whoever asks.

**Fix.** One was tried, and failed: [an `id_` link with the capture's own second got the error](../experiments/265-exact-links-are-not-mended.patch). But a tool asks for embeds with their page's timestamp, which is often that very second. Three tests then found pages without the embeds that later runs had fetched. The error needs a link of its own, as in [161](161-two-captures-in-a-second.md).

**Cost.** None.

**Test.** `TestTheExactLinkOfAnEmbedsErrorShowsItAlthoughALaterRunHasTheEmbed` in `internal/faulttest` is expected to fail.
