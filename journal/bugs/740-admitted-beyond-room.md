# 740. With a high `--max-running`, new crawls never start

Status: mended

**Found by** an independent check of the fix for 708.

**Showed as** a tenant's crawl that stayed `running` without a request, beside another's 400 endless ones, on one worker of 128 MiB with `--max-running 2000`.

**Cause.** Placement was bounded by the workers' memory, and admission was not. So the cluster never counted as full, and made no room for other tenants.

**Fix.** `max_running` is at most what the live workers' memory lets them hold.

**Cost.** The cluster can show a lower `max_running` than the flag, and queues the rest.

**Test.** `TestNoCrawlIsAdmittedThatNoWorkerHasTheMemoryFor` in `internal/ledger/rules`.
