# 4401. After a change of leader, crawls lack what their scripts load

Status: mended

**Found by** an independent check of the known issues.

**Showed as** a crawl that finished without its script's file, and without a warning. This is [3131](3131-no-render-just-after-a-change-of-leader.md).

**Cause.** Each coordinator kept `--forget-renderers` until it first led, however much later. `fairshare up` also gave the flag again at each restart of a node.

**Fix.** A coordinator carries the order out as it starts, and the leader only ever notes that there are renderers. `up` gives the flag at a node's first start alone.

**Cost.** None.

**Test.** `TestAnOrderToForgetRenderersIsNotKeptUntilItsCoordinatorLeads`.
