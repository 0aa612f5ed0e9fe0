# 2385. Advertising in a frame within a frame is not sampled

Status: mended

**Found by** an independent check of `ads`. No release had the setting.

**Showed as** a request to an advertising server for every page of a site, under `ads: sample`. Each page has a frame, which has a frame with a banner. A banner in the page or in the outer frame is sampled, and `ads: none` leaves out all three.

**Cause.** A queued URL knows only what embedded it. So `getsAds` cannot tell which page an inner frame belongs to, and fetches in doubt.

**Fix.** An embed hands 16 bytes that name its page to its own frames and style sheets, and to the target of its redirect. The verdict itself is not handed down, since a page without advertising must not use up the sample. Links that are named like other files get nothing.

**Test.** `TestABannerInAFramesFrameIsSampled` in `internal/renderer`.
