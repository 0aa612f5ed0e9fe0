# 117. The tests on real clocks, repeated

**The problem.** CI had twice failed by chance, and two clauses of `lab/e2e` had each failed once with no known cause. We wanted rates and causes.

## The repeats
We compiled the tests of every package that is not a simulation, and ran them in both of CI's modes for 70 minutes, with Ceph and Chromium. A new one started whenever eight cores were less than 85% busy.
That is far above CI's load: one pass of `lab/e2e` takes about 1,900 CPU seconds, or a fifth of what its 14 cores offer. Other work ran on the rest of the machine, and the code changed meanwhile, from 5a69b05 to fd01dfe.

**No test failed by chance.** So CI's load stays as it is. But the costly tests ran too rarely to rule out one failure in fifty.

| tests | passes, both modes together |
|---|---|
| cheap packages | 20 to 640 |
| `renderer`; `coordinator/public`; `renderer/browser` | 36; 35; 19 |
| `coordinator/server`; the dashboard; its four newest tests | 13; 12; over 30 |
| `TestContractOfFixity`; the other new tests of `lab/e2e` | 32; 13 to 57 |
| other costly packages, and the older tests of `lab/e2e` | 3 or more |

Seven packages draw `rapid`'s seed anew in each run. Each of their properties passed with `-rapid.checks 100000 -test.timeout 60s`.
We also logged each wait of `lab/e2e` that took over 12 of its 45 s. The longest took 25 s, and about that in every run. The worker that may have 320 MiB in `TestRetriesOfManyScriptsDoNotSwellAWorker` took 242 to 286, in 17 runs.

## Three causes
| clause | cause | failures |
|---|---|---|
| `unsealed pages/halved` | The first picture lay whole in the remaining half in 29 of 36 runs, so that alone is not the cause. By our reading a commit must also part it from the second, since a checksum covers a commit's records. 5a69b05 cuts both, and asserts the same | 2 of 18 before it, 0 of 18 after |
| `its frontier` | Twelve clusters on one busy core do not queue 200,000 URLs each in 45 s. Some commits then also outlast the test's grace of 2 s for garbage, are rightly rejected, and are made again | 20 of 24 so; none of 24 in the repeats |
| `on other workers` | With four clusters and 60 busy loops on one core, leases are renewed late. Workers must then cut their downloads, and the site counts 11 or 12 requests for 6 | 4 of 4 so; none of 28 in the repeats |

The logs of the first failures of the last two are lost, so we have shown only that overload suffices. Both tests are unchanged. We guessed that 5c57131 would end the rejected commits, and it did not.

## A short recorded check in CI
`TestAShortRunAmongKillsGivesNoWrongAnswer` runs `lab/promises` with 25 s of kills, in 130 s and on less than a core. It judges ten promises that name no time.
The program's own status would have been simpler, but it also counts starts and deadlines, which a slow machine can break. The test passed 21 of 21 runs. It skips where it cannot make namespaces.

## The README's command
`taskset -c 0,1 go test -count 1 ./...` took 330 s once compiled. With eighteen tests left to CI by `long.AndWithRace` it took 291 s. Each figure is one run.
