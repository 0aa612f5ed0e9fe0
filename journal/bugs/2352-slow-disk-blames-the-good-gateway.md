# 2352. A slow disk sent calls back to a gateway that was down

Status: mended

**Found by** an independent check, on MinIO behind two gateways, of which one led to an empty bucket. No release had it.

**Showed as** uploads that failed with `wrong store`, although the other gateway worked.

**Cause.** An upload that an alias overtook blamed its gateway. Both gateways were then avoided, so calls took them in turn.

**Fix.** An overtaken try blames its gateway only if that has answered no call since the try began.

**Test.** `TestAStarvedDiskDoesNotSendCallsBackToAGatewayThatIsDown` in `internal/store`. Without the fix, the dead gateway gets 60 requests in 400 uploads.
