# ledger 5: a ledger whose writes all took over half a second acknowledged no renewal

**How it showed.** With 700 ms for each write, as on very slow disks, every renewal landed and none was answered, so workers would stop fetching for as long as that lasted.

**Cause.** A lane gives a batch up after a fixed time, since one that went to a dead leader is never answered.

**Fix.** If a batch times out although reads are answered, the next gets longer, up to four times as long. The first quick write undoes that.

**Test.** `TestALedgerWhoseEveryWriteIsSlowStillAnswers`.

**Cost.** A write that is lost while the ledger is that slow is repeated later.
