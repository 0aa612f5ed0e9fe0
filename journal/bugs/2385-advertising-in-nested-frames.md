# 2385. Advertising in a frame within a frame is not sampled

Status: open

**Found by** an independent check of `ads`. No release had the setting.

**Shows as** a request to an advertising server for every page of a site, under `ads: sample`. Each page has a frame, which has a frame with a banner. A banner in the page or in the outer frame is sampled, and `ads: none` leaves out all three.

**Cause.** A queued URL knows only what embedded it. So `getsAds` cannot tell which page an inner frame belongs to, and fetches in doubt.

**A way to mend it.** Let an embed inherit its page's verdict when it is queued.

**Test.** `TestABannerInAFramesFrameIsSampled` in `internal/renderer` is expected to fail.
