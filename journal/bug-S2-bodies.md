# S2: 32 invalid requests took over 5 GiB of a coordinator

The body was `{"seeds":[1,1,1,...]}`, of 1 MiB. Huma makes an error for each wrong value, and the limiter counted calls, not bytes.

A body's values are now counted before it is decoded, without allocating, and it gets 400 if it has more than any call could use. Bodies of over 32 KiB are also bounded together:
each tenant has room for one, all share room for 128 more, and four are decoded at a time, each of another tenant. A body is received before it takes its turn, so a slow sender holds none.

**Tests:** `TestBodyOfCountlessFaultsIsRefusedBeforeItIsDecoded` and `TestLargeBodiesAreBoundedTogetherAndEachTenantKeepsRoomForOne`. **Cost:** a large body is copied once more.

**Checked independently:** 900 unknown keys beside a megabyte of seeds get a short answer. No test had shown that calls really wait for that room, and `TestALargeBodyWaitsForRoomBeforeItIsRead` does now.
