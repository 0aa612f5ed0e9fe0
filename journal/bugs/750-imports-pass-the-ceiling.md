# 750. Imports take a worker beyond its ceiling of open requests

Status: mended

**Found by** the recorded check, in two of eight storms. It had been listed with [711](711-imports-take-worker.md), whose fix left it out.

**Showed as** 35 requests open on a worker that may have 34, one of them an import's.

**Cause.** The slicer knew nothing of imports' requests.

**Fix.** Every such request has a place under the ceiling. The first few take under half of the burst, and are never aborted. If all of a worker's requests hang, one is evicted for them after a second.
Further ones belong to one flow for each tenant, and those divide the slots that the leader has not booked. A tenant without a place in the burst gets one slot in any case, up to half of the worker for all such tenants.
An import that finds no place gives up its turn at the host, and asks again after half a second.

The first fix left the further ones uncounted. To give every tenant's flow a slot, also beside its places in the burst, left a giant 93.7% of its share in the simulation, against 99.7%.
On a real worker of 8 slots beside a giant, sixteen imports had made 25 requests open, and now make 12, under a ceiling of 14. They take 14 s, and not 7. On an idle worker they take no longer.

**Cost.** On a fully booked worker of N slots, a tenant's imports beyond about √N wait for a file to end. One that has begun on idle slots is cut when crawls come to need those, and its file begins again.

**Test.** Those of `internal/share/reserve_test.go`, and `TestAnImportWaitsForAPlaceUnderTheCeilingAndDisplacesARequestThatHangs` in `internal/worker/pipeline`.
