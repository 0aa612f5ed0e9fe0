# Four changes of the judges

Three demands of the checks cannot be met by any system, and a fourth contradicts another row. Each change has a commit of its own, and the old figure is still printed. **Their author also changed the program, so someone else must check them.**

| commit's subject | before | now | the old figure |
|---|---|---|---|
| `promises: allow requests of a crawl that was never confirmed` | Row 25 broke on any request of a crawl that no answer had. Row 78 demands starts while the store is away. | Such a request is allowed if an earlier submission of its site got no definite answer. | the count of such crawls |
| `promises: stop a start's clock while a slow store restores the ledger` | A listing and a read may take 4 s at the slow store, and tokens lie only there. | In `old-majority` and `empty-disks`, the clock begins when most coordinators have been started, plus 2 s for each of two requests that would begin while the store is slow. | the p99 with running clocks |
| `promises: take the p99 of starts among faults over ten seeds` | A p99 of 250 starts fails a system with exactly 1% of late starts in 46% of runs. | `--pool` judges ten histories together. One `--strict` run allows no start over 10 s. | each seed's p99, and its old verdict |
| `audit: judge parts of the offered slots where other programs take the cores` | 128 slots need 0.8 cores, where the workers could get 0.24. | With `judge.busy_cores`, shares are parts of the slots that were open, and the workers must use that much CPU. | the shares of all slots |

## What a checker should weigh
- Row 25 cannot tell which copy of a submission made a crawl. A hedged copy that was abandoned counts as one without a definite answer. A confirmed crawl that is lost still breaks row 21.
- `--strict` alone no longer judges the p99 among faults. A check is whole only with `--pool`.
- `--doctor` treats its one history as a pool, so that its forgeries of starts are still caught.
- The p99 of starts without faults, and that of `lab/audit`, are still judged for each run. That is the stricter way.
- The API does not show the slots that workers offer, so the audit takes the requests that sites saw open. Workers that offered slots and left them idle are caught only by the bar for CPU. No workload sets `busy_cores` yet.

## An independent check
The check read the four commits. It ran no pool of ten seeds.

- **Row 25 is as was decided.** Only a crawl that no answer had is excused, and only after a submission without a definite answer. The judge does not ask that a restore took place. The old count is printed unless it is zero.
- **The clock in a restore is as was decided.** It excuses only the two faults that restore the ledger, and at most 4 s after most coordinators have been started. The old p99 is printed.
- **The pool is as was decided.** It refuses repeated seeds and fewer than ten, and keeps each seed's breaches of row 8. One run prints its old verdict. Nothing runs the pool by itself, so `--strict` can now pass without any verdict on this p99.
- **The judge for busy cores is weaker than was decided.** It should divide the slots that workers *offer*, and divides those that sites saw *open*. Workers that leave offered slots idle pass if they use enough CPU. The setting also turns off the bar for busy slots. The old shares are printed. No workload sets `busy_cores`, so no verdict rests on it. **So that judge was taken out again,** and is [a patch](experiments/228-busy-cores-judge.patch). It can return once workers show their offers and the audit reads them.
