# S3: two large downloads stopped other tenants' crawls on the worker

**How it showed.** Two crawls each had 2 GiB of a file that went on trickling. Another tenant's crawl then stood still at its first file of over 4 MiB.

**Cause.** The two responses had the disk's only overdrafts, and also counted as using all of it.

**Fix.** An overdraft takes no room from the others, and a tenant gets only one. However full the disk is, a crawl may have its part of half of it, divided first among tenants.
A crawl's first large response has the crawl's quarter to itself, so that several of the default size cannot block each other.

A response still waits if it is larger than its part while two other tenants hold the overdrafts. That part is 1 GiB unless the disk is full.

**Test.** `TestDownloadsThatNeverEndKeepNoOtherTenantsWaiting` in `internal/worker/bulkhead`.

**Cost.** Large responses can take more of the disk than the 4 GiB: a few GiB when many tenants fill it, beside the two overdrafts.

It was checked independently, by reading for ways in which responses could wait for each other while both overdrafts are taken. Nothing more was found.
