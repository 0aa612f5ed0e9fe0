# 167. A busy tenant slows others a little

Status: open
Still wrong: A tenant that keeps most cores busy can leave others 88% of their shares at a host that they ask without any rest, and many hanging requests can hold up another crawl for a second. A tenant can take a few hundred MiB of each coordinator, and its schedules most of a core for one minute in fifteen. Many tenants' long scheduled runs can fill the cluster.

**Found by** the project's own measurements, before format 9. It was not measured again.

**Showed as** those figures, in `lab run attacks` and by reading ([entry 33](../33-no-tenant-can-hurt-another.md)).

**Cause.** A crawl without a rest cannot make up for any wait for the CPU. The unsealed index entries that open downloads hold have no bound for each tenant. Schedules may save up 20,000 runs.

**Fix.** None was attempted.

**Test.** None. It needs a real clock and many busy cores, so a test of it could fail by chance.
