# 123. Bugs are planted by failpoints, and little code was needless

## Failpoints
Tests [planted bugs](22-how-we-test.md#would-they-notice) by editing the source's text for one build. Moving or rewording a line broke them, and CI never compiled those of `faulttest`.

| option | |
|---|---|
| Keep the edits | The code stays free of its bugs, but each rename must find them |
| A comment marks the place, and a tool inserts the bug, as etcd's gofail does | Many bugs change a condition, which an insertion cannot do. Each would still need a build of its own. Not built |
| **`failpoint.On("name")`, which is false unless a build has the tag** | Chosen, in 4137a1e. The compiler checks each bug and then drops it, and a further bug needs only the linker |

The price is some 400 lines in `internal/`, and a further term in conditions that matter. Two bugs need a field each.
The build with the next `wire.Format` still edits one line, since no failpoint can change a constant. The change was checked independently, bug by bug.

### Are they still caught?
`TestAuditCatchesPlantedBugs` caught its four, in one run. We ran each of the 59 in `faulttest` against the tests that seemed likeliest to show it, on one core, for up to 25 s.
That caught 45. Other tests or seeds, for up to two minutes a try, caught eight more. **Six did not show:**

| bug | |
|---|---|
| a change, or a repeated cancel, is answered at once; a borrower begins requests on old news; a holder does not wait for its borrowers | None in about 100 runs each. The old edits, all four together, also passed those tests with `FAIRSHARE_SEEDS=8`, so failpoints are not the cause. By our reading, [a later fix](08-cancel-suspend-and-patch.md#bugs-that-were-found-later) (P5) keeps the promised 2 s by itself, since no request begins over 1.85 s after a renewal was sent. Either these guards are now needless, or they lack a test |
| a successor forgets the borrowers | None in 90 runs. It once needed 627 |
| `max_pages` is not reserved for loans | The first run did not end within 40 s, so the test fails by its timeout, and no judge speaks. We did not find why |

Later, each of these six got a test in its own package that fails with it, and so did the restored lease that keeps its hosts. `TestPlantedBugBehindASecondGuardIsCaught` plants them. `max_pages` turned out to be checked in three places, of which the failpoint had opened one.

The whole run, with 400 seeds, was not repeated:

    FAIRSHARE_PLANT=1 go test ./internal/faulttest -run Planted -v -timeout 0

## What could go
`internal/` had 112,328 lines that are neither tests nor generated, and the aim was 85,000. **That is missed.** We had hoped for some thousands of needless lines, and found a few dozen.

| search | found |
|---|---|
| `deadcode -test ./...`, and `staticcheck` | two functions |
| fields that nothing reads, and names that nothing uses | keys of maps, what templates and codecs read, and a few things for tests |
| runs of six like lines | 124 pairs. The 70 largest have at most 14 lines, and most are imports and declarations |
| code for builds that were never released | a webhook's count `dropped`. It stays, since the API of 2d4cedb documents it. Secrets in the clear are still read, too |
| code that only keeps old programs running | the flag `--export-disk`, which went, and came back because an upgraded coordinator that still names it would not start |

So a quarter less would take fewer features, or other designs.

The gate's queues and the partition's alarms now share `sys/heaps`, and three caches share `lru.Map`. That saves no line, but each piece of logic stands once. The merge of index rows keeps `container/heap`, since it needs no indexes.
We first meant to give the partition the gate's own queue, whose keys are durations. But an alarm's time may lack a monotonic reading, and a step of the clock would then misorder them.
`BenchmarkSharedTurn/10000` took 17.0 to 20.3 µs after the change, and 16.5 to 18.8 before, in five alternate runs on a busy machine. So a turn may cost 5% more. It allocates as before.

## Names
Seven types were called `part`, and only S3's still is. *Crowded* is now said only of an address at the gate: an account is *over budget*, and a window is *full*.
*Token* is still both a credential and a fence. Each is its field's word, and the fence's is in `.proto` fields, which we never rename.
