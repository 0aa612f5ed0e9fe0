# 5283. A local cluster can get a port that browsers refuse

Status: mended

**Found by** the project's CI, once.

**Showed as** `net::ERR_UNSAFE_PORT` for the dashboard of a test's cluster.

**Cause.** Free ports were drawn from 10,000 to 16,000, and browsers refuse 10,080.

**Fix.** The range begins at 10,081.

**Cost.** None.

**Test.** None of its own. Each test of the dashboard draws a port.
