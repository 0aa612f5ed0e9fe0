# 314. An independent check of lines, steady crawls and surveys

This checks [297](297-steady-crawls-and-lines.md). All three parts stay. It found two small bugs in them, [2780](bugs/2780-a-new-leader-gives-away-steady-slots.md) and [2781](bugs/2781-an-overdue-call-is-served.md), and an older one, [2782](bugs/2782-a-stopping-worker-hands-over-too-slowly.md).

## Lines
Ten callers made 23,000 calls to a server in another process, with deadlines of up to 40 ms, and cancelled a quarter of them. The server was killed 15 times and frozen 18 times.
No call got another's reply or error, and none was served twice. A killed server always gave `Unavailable` and a frozen one `DeadlineExceeded`, which the jury needs. The server ended with 7 goroutines.
Messages of up to 30 MiB went one after another on one line, and one over the limit failed alone.

`lab/promises/check.sh --with all --seed 31471` saw no breach at b36aeec5, in 57 faults and 177,620 calls. It ran without `--strict`, on three crowded cores.

## The starts of 20 s
They were a fault of `BenchmarkManyCrawls`. A crawl that has never committed is moved off a worker that is silent for a second. Its next holder rightly waits out the rest after the first holder's request, and the benchmark counted that holder's first request as another start.
We froze the simulated workers for half a second or more at a time, and got 161 such starts among some 950 crawls. Each of them had already begun a request under an earlier holder.
We have no trace of the runs in 297, so it is an inference that they had the same cause. The benchmark now counts a crawl's start once.

## Steady crawls
Three coordinators and four workers of 100 slots ran 2,400 crawls with rests of 20 s, beside two giants of weights 1 and 3. One small crawl of weight 3 was then made heavy. The site measured the slots, over 20 s.
A second build never let a crawl be steady. Each figure is one run.

| slots of the small crawls, the two giants and the heavy crawl | with steady crawls | without |
|---|---|---|
| at first | 59, 82, 248, 0 | 60, 78, 242, 0 |
| from 10 s after the change | 59, 49, 146, 141 | 59, 48, 146, 141 |
| after the leader was killed | 59, 49, 146, 141 | 59, 49, 147, 140 |
| after the leader was frozen | 59, 49, 147, 141 | 59, 50, 149, 141 |
| after a worker was killed | 59, 35, 105, 93 | 61, 30, 99, 96 |
| cores of all seven processes, at first | 0.90 | 0.94 |

No small crawl fell silent, and none rested for less than 20 s. The leader obeyed SIGTERM in a quarter of a second. A third build counted the crawls in each plan: about half of the 2,400 were left out.
All long tests of `internal/share` also pass with `describedPerSecond` set to 1.

## Surveys
Crawls that have ended or are suspended are looked at in every plan, so nothing is retired, indexed or collected later for their sake. Only a running crawl's file waits for a survey, which comes each second among 2,000 crawls.
`TestAmongManyCrawlsOnlyAQuietOneWaitsForTheSurvey` now shows that among 6,000. It fails if plans leave out the busy crawls, the growing ones or the halted ones.

## Wrong guesses
We took the slow SIGTERM for a fault of the lines, until the last release did the same. We looked for the 20 s in the gate's tickets and rates, where nothing was wrong.
