# 3080. A divided crawl stands still for 15 minutes just short of `max_pages`

Status: mended

**Found by** an independent check, which crawled random webs of redirects in simulated parts.

**Showed as** a crawl that took 15 minutes in 2 of 200 seeds, where the whole crawl took 2 s. It then ended with exactly `max_pages`, but with a redirect in place of an embed.

**Cause.** One part had the last granted page, and kept it for a held redirect whose target was its own. It did not ask for that target, because another part had an embed, and embeds come first. That part had no page for its embed. Held redirects gave up their room only while their part had letters out.

**Fix.** They give it up without letters too, once no target has got nearer for 3 s.

**Test.** `TestAHeldRedirectLeavesTheLastPageToAnotherPartsEmbed` in `internal/partition`.
