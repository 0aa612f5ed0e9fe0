# 2313. One tenant's slow PDFs take every runner

Status: mended

**Found by** an independent check of searching.

**Showed as** other tenants' crawls that wait for 30 s or more to be indexed. This comes from reading the code.

**Cause.** A tenant could have both runners of each worker, and a job cannot end within a PDF.

**Fix.** A worker has three runners, and a tenant gets two at most.

**Test.** `TestOneTenantsSlowJobsLeaveARunnerOfEachWorkerToOthers` in `internal/coordinator/indexing`.
