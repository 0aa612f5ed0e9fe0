# 742. Large settings fill coordinators

Status: open
Still wrong: A tenant's crawls with a megabyte of long seeds each can take about 1.1 GiB of every coordinator before more are refused.

**Found by** an independent check of the isolation between tenants.

**Showed as** a coordinator of 2.5 GiB after 270 crawls, each with 1,000 seeds of 1 KB. With 38,000 short seeds each, 400 crawls took it to 174 MiB.

**Cause.** Up to 1,000 seeds stay in the ledger whatever their size. A tenant's 256 MiB there count one copy of each spec, and a coordinator's memory grew by about twelve. The mirror has one copy, etcd's mapped file another, and a snapshot for the store up to three more while it is made and read back. The heap was allowed to grow to four times whatever was live.

**Fix.** In part: the heap now grows by what the collector must scan, as a worker's does. With 270 such crawls the peak fell from 3,207 MiB to 1,283, in one run each. A snapshot is now read back as a stream, which took it from 1,256 MiB to 1,062, also in one run each. It is still made in memory. To move large seeds to a list would leave patterns, and crawls with secrets. To count large specs several times would not stop many smaller ones. The specs of crawls that are not running should be kept only once, or in the store, which was not attempted.

**Cost.** More collections while the heap is large and has few pointers, when each is cheap.

**Test.** `lab/bugs/scripts/isolation/742-specs_fill_coordinator.py`.
