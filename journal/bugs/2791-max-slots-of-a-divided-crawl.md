# 2791. A divided crawl refuses a low `max_slots`

Status: mended

**Found by** an independent check, which compared the limits of divided crawls with the earlier documents. Those allow any `max_slots` from 1.

**Cause.** Each part's assignment has an even share of the limit, and a part with no slot would never finish.

**Fix.** The root divides the slots by what the parts want: see [entry 336](../336-the-root-divides-max-slots.md).

**Test.** `TestThePartsKeepAndUseAMaxSlotsThatIsSetLater` in `internal/faulttest`, and `TestThePartsShareMaxSlotsAndNeverPassIt` in `internal/partition/root`.
