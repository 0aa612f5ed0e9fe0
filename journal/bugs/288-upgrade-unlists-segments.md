# 288. The upgrade unlists the segments of a film

Status: mended

**Found by** following a lead from an independent check of the fix for [242](242-widened-needs-stay-public.md).

**Showed as** 404 for a DASH film's segments in a public run that had left them to an earlier one.

**Cause.** A widened need was cut to the embeds whose names occur in the run's texts, and a manifest has only a template.

**Fix.** The embeds that a crawl would find in those texts count as named.

**Cost.** None.

**Test.** `TestTheUpgradeNarrowsTheNeedsThatFormat8HasWidened` in `lab/e2e`.
