# store-3: two ways in which an export never came

**How it showed.** A file from an older release gets its index late. If that index was lost too, the crawl's log, CDXJ and WACZ failed for good.
And four tenants with three long exports each kept every other tenant's exports waiting.

**The causes.** The lost index was noted as damaged, but the object that names it was believed again. The twelve places for preparing exports were first come, first served.

**The fix.** A late index that is found damaged is made again. Each tenant has one place outside the twelve.

**Tests.** `TestATableThatWasMadeLateIsMadeAgainIfItIsLostToo` and `TestManyTenantsWhoseExportsHangDelayNoOther`.

**The cost.** A few MiB of a coordinator for each further tenant that is preparing an export.

**Checked independently,** by review, and by undoing each fix, which fails its test.
