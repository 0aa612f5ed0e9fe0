# 152. Addresses within a page are dropped silently at a limit

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** 0 of 5 stories under `#/story/N`, without a warning, after `max_bytes` was reached and lifted.

**Cause.** A route that was found at a limit was neither kept nor counted.

**Fix.** It is stored like any page that awaits a render, but is not begun while the limit holds, and does not keep the crawl from ending. At the end it counts for `not_rendered`. To render all routes regardless would be simpler, but no limit would then end an application whose routes lead to further ones.

**Cost.** A holder that takes over at the limit renders those that were put off before. Beyond 1 MiB of waiting pages, routes are counted and not kept.

**Test.** `TestRoutesThatALimitHasStoppedReturnIfItIsLiftedAndAreCountedIfNot` in `internal/partition`.
