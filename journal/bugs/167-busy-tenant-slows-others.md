# 167. A busy tenant slows others a little

Status: partly mended
Still wrong: A tenant that keeps most cores busy can leave others 88% of their shares at a host that they ask without any rest. A tenant's crawls can take about 350 MiB of each coordinator, apart from its schedules and downloads. Its schedules can take a quarter of a core for one minute in fifteen.

**Found by** the project's own measurements, before format 9. The 88% were not measured again.

**Showed as** those figures, in `lab run attacks` and by reading ([entry 33](../33-no-tenant-can-hurt-another.md)).

**Cause.** A crawl without a rest cannot make up for any wait for the CPU. A tenant's part of the ledger and the index entries that its downloads hold are bounded, but large. Schedules may save up 20,000 runs.

**Fix.** In a cluster that runs have filled, a person's crawl now takes the place of a run of the busiest tenant, for as long as its own tenant runs fewer. Before, it stayed queued unless some tenant ran over 100.
A run does so too, while its tenant runs under half as many. And a tenant whose hanging requests fill a worker loses one after 0.3 s to another tenant. Suspended crawls are charged for their memory. See [289](../289-what-one-tenant-takes.md).

**What stays.**
- Requests of several tenants, none of which has half of them, still hold up a new crawl for a second.
- A cluster that people's crawls have filled makes room only above 100 for a tenant.
- Nothing was tried for the waits for the CPU, the memory of schedules and downloads, or the burst of runs, which the manual promises.

**Cost.** A run can go back to the queue although its tenant runs fewer than 100 crawls. It loses nothing.

**Test.** `TestManyTenantsRunsKeepNoOtherTenantOutOfAFullCluster` in `internal/ledger/rules`. `TestRequestsThatHaveJustBegunToHangHoldUpNoOtherCrawl` in `internal/share` and `TestManyTenantsRunsKeepNoOtherTenantsRunOutOfAFullCluster` in `internal/ledger/rules` pass too, as does `TestSmallSuspendedCrawlsAreChargedForTheirMemory` there. None shows the figures for CPU.
