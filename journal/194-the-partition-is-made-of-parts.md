# 194. The partition is made of parts

## The problem
`Partition` had 304 methods, and each could reach every field. Thirteen calls fed the frontier, nine files read `max_pages`, and four functions listed the durable state by hand. Dividing a crawl has to change each of those answers.

## The options
| option | verdict |
|---|---|
| A package for each subject | No. The subjects call each other in cycles. |
| Types that hold the `*Partition`, or pointers to each other | No. Every method could still reach everything. |
| Types in one package, each with a list of the state and the methods that it uses | **chosen** |

A program on `go/types` changed the receivers and the paths to fields, and wrote each list from what the part's methods used. The receiver is still called `p`, so most lines stayed as they were.

The first plan had nine parts. It got four more, since `hosts` would have had 64 methods, and `Partition` would have kept results and endings.

| part | methods | others' fields that it uses | others' methods that it calls |
|---|---|---|---|
| `intake` | 32 | 8 | 15 |
| `carryover` | 21 | 11 | 11 |
| `hosts` | 34 | 8 | 22 |
| `budget` | 35 | 8 | 7 |
| `permits` | 31 | 6 | 23 |
| `lender` | 20 | 10 | 27 |
| `jars` | 28 | 2 | 2 |
| `results` | 16 | 9 | 31 |
| `chains` | 31 | 11 | 19 |
| `triage` | 33 | 8 | 15 |
| `tally` | 12 | 5 | 8 |
| `commitLog` | 4 | 7 | 4 |
| `departure` | 11 | 6 | 7 |

`Partition` keeps 33 methods.

## The seams
- `admit.go` is the only way into the frontier. It has five methods, since the frontier treats links, links read again, seeds, a retry's readings and second fetches differently.
- `Allowance` holds the limits, and `pagesLeft` is the partition's only reader of `max_pages`. The ledger still checks that limit at each commit.
- `durable` has `Restore`, `Take`, `Size` and `Idle`. The loops took ten fields off the lists of `commitLog` and `departure`. The frontier stays outside, since its commit decides whether the others write a checkpoint.
- `wire.PartitionID` is read from a head. The ledger's keys and the workers' messages still name a crawl.

`internal/lint` keeps the first two, and limits the methods of each type, embedded ones included.

Eight of a request's details are only set or absent. They became the type `crawl.Flag`, so none can be given a text or compared with one. The others are still strings under a typed number, which is also how they are stored.

## What it costs
`go test ./internal/partition -run '^$' -bench Holder -benchtime 10x -cpu 1` crawls 5,000 pages. Old and new ran in turn on a busy machine.

| | ms a crawl | allocations |
|---|---|---|
| before | 125, 103, 87 | 219,410 |
| after | 95, 83, 116 | 219,775 |

The times differ by less than their noise. Nearly all the new allocations are one for each visit: its `VisitEnd` now passes through an interface, so it cannot stay on the stack.

## What is left
The lists show the coupling, and do not remove it. `results`, `lender` and `permits` each call over 20 methods of other parts. A part that is given another's field can also change it, and most change `changes` or `queue`.
