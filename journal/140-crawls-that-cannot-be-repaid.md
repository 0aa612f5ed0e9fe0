# 140. Crawls that cannot be repaid go first

## The problem
A crawl whose politeness or `max_slots` bounds it can never make up for a wait. In [the recorded check](bugs/713-shares-among-faults.md) such crawls have 30 s to lose in five minutes, and leases and restores take about 20.
We listed their open requests five times a second. After most faults they ran at half speed for another 2 to 6 s, while their worker had 30 to 34 requests open, under a ceiling of 34.

Giants that had waited for their hosts seemed to have overstated their demands. So the leader took their demands for met, and gave each a rate far above its booking. The worker could not tell those from crawls whose demand really is met.

## The options
`TestCrawlsWhoseDemandIsMetAreBackAtFullSpeedRightAfterAStallOfAll` stops all crawls for 3 s, twenty times. The table has what a polite crawl of 4 slots, and one of 10 without a rest, got in the next 5 s. Each is the mean of `FAIRSHARE_SEEDS=8`, in per cent.

- **Guess.** A worker knows its own crawls' demands. Until a grant comes, those that will be met divide a burst among themselves.
- **Crowd.** A crawl whose rate covers its demand does not yield as the burst fills.
- **Doubt.** The leader doubts no demand in the first 2 s of a holder, or of its own.
- **Top.** Beside a polite crawl, others get the upper half of the burst only up to their bookings.
- **Last.** The last slots, which are kept for polite crawls, also go to one that has many requests open.

| | all change holders | all keep theirs | half and half |
|---|---|---|---|
| before | 88.2; 82.9 | 90.6; 78.5 | 90.0; 80.9 |
| guess | 93.3; 89.1 | | |
| guess, crowd | 96.0; 91.8 | | |
| guess, doubt | | 95.7; 89.3 | |
| guess, crowd, top | 96.9; 92.0 | 97.4; 92.5 | |
| guess, crowd, doubt | | 99.2; 96.0 | 96.9; 93.9 |
| those, and last | | | 99.3; 95.5 |
| all five | | | 99.4; 96.1 |
| **guess, doubt, and crowd unless its own requests are overdue** | | | 97.1; 93.6 |

We chose all five at first. An independent check then had the sites of 30 polite crawls stall together. Those took the last slots, and another tenant's healthy crawls got 70% of their pages.
So [*top* and *last*](experiments/140-top-and-last.patch) were undone. Without the last row's condition, one run of three still gave 87% over 25 s. With it, four runs of four gave 99% or more.

Giants lose nothing by it. In 60 simulated storms, the worst single giant had 96.9% as much as a tenant of many before, and 97.0% with *guess*, *crowd* and *doubt*.

## Wrong guesses
- That doubted giants took the others' credit. Pouring for them only what is booked gained under half a point beside *doubt*.
- That a new leader was slow to plan for crawls that it did not know. Planning at once changed nothing.
- That deeper and earlier cuts would repay `giant2`. They gave 97.2% against 97.0%, in 60 storms, which is chance.
