# 380. An upload slips into a bucket's reserve while that is spent

Status: mended

**Found by** a clause of `TestContractOfGateways`, once, on busy cores.

**Showed as** a page that was saved on a full bucket. A larger upload could have taken the room that the ledger needs.

**Cause.** The reserve's pieces were deleted first, and only then could the object be stored which said so. A worker that looked in between took the bucket for one with room.

**Fix.** An object now says that the reserve is whole, since a full bucket can always delete. It goes half a second before the pieces. A node that finds pieces without it waits for its next try before it marks them as whole again.

**Cost.** The ledger gets the room half a second later. An upload that takes longer than that between its look and the bucket's check of the quota can still get in.

**Test.** `TestNoUploadSlipsIntoTheReserveWhileItIsSpent` in `internal/store`.
