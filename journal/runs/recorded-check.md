# Seeds of the recorded check

## On format 10
    lab/promises/check.sh --strict --with all --seed 71350

**Six of eleven new seeds passed.** None was repeated or left out, and none lost or doubled a page. Each had three cores, but 71356 and 71359 two, and other tests shared those throughout, at a load average of 55 to 105.
The first four ran shortly before 5468a04e, and the rest on it. **So all had 376b8df5, which [has since been undone](../bugs/728-stalled-polite-crawls-take-last-slots.md).** Row 3 of the judge is stricter than below. Among faults:

| seed | `giant2`, % | worst share, % | start, p50; p99 | late starts | rows broken |
|---|---|---|---|---|---|
| 71350 | 89.9 | 89.9, `giant2` | 0.07; 3.06 | 7 of 210 | 6, 8 |
| 71351 | 91.3 | 90.9, `giant0` | 0.05; 1.21 | 0 of 264 |  |
| 71352 | 94.1 | 93.8, `giant4` | 0.04; 1.27 | 1 of 224 |  |
| 71353 | 90.5 | 90.5, `giant2` | 0.04; 0.94 | 0 of 277 |  |
| 71354 | 94.2 | 85.8, `giant4` | 0.07; 1.16 | 0 of 264 | 6 |
| 71355 | 95.2 | 92.4, `giant0` | 0.05; 0.97 | 1 of 226 |  |
| 71356 | 93.2 | 89.1, `giant3` | 0.15; 1.41 | 0 of 240 | 6 |
| 71357 | 89.6 | 87.3, `slow` | 0.04; 3.34 | 3 of 215 | 6, 8 |
| 71358 | 93.5 | 92.2, `giant0` | 0.04; 1.71 | 2 of 295 |  |
| 71359 | 91.2 | 91.2, `giant2` | 0.09; 1.76 | 1 of 261 |  |
| 71360 | 95.4 | 93.4, three giants | 0.05; 1.01 | 0 of 250 | 145 |

| seed | what happened |
|---|---|
| 71350 | All coordinators restarted. One was frozen, and the one with the freshest log was cut from the store, so there was no leader for 9 s |
| 71354 | `giant4` got a new holder while the store was away for 23 s, and soon stood almost still for 16 s, until that was back. It probably needed to read its frontier |
| 71356 | Every worker asked for the long lease at times, and `giant3` lost five holders |
| 71357 | The ledger was restored from a slow store, which took 9 s |
| 71360 | Without any fault, a page was fetched once, but under its second name. The manual allows that, and the script does not |

One more, 71363, ran after that undoing, on two shared cores. **It failed**: `giant3` had 89.9%, and starts took 2.43 s at p99. That was not traced.

## On format 9, with three cores each
    lab/promises/check.sh --strict --with all --seed 71340

**Four of ten new seeds passed.** Two ran at a time, on a machine with a load average of 30 to 90, and other tests shared their cores at times. None was repeated or left out.
The code changed between them. All had the fixes of 1d359f28, those from 71344 on that of 1dcb1ce3, and those from 71348 on ran on 840abe4d.
Row 3 of the judge now allows the `HEAD`s that [the manual](../../docs/site-owners.md) describes, after a minute of trouble and within the same count. No run lost or doubled a page, and those that passed had no occasion to check row 78. Among faults:

| seed | `giant2`, % | worst share, % | start, p50; p99 | late starts | rows broken |
|---|---|---|---|---|---|
| 71340 | 91.9 | 90.7, `giant4` | 0.05; 2.15 | 3 of 249 | 8, 20 |
| 71341 | 96.5 | 92.1, `giant0` | 0.04; 0.85 | 0 of 223 |  |
| 71342 | 93.1 | 93.1, `giant2` | 0.04; 3.47 | 4 of 210 | 8, 25 |
| 71343 | 92.1 | 89.7, `giant3` | 0.05; 2.65 | 4 of 247 | 6, 8 |
| 71344 | 93.0 | 90.7, `giant3` | 0.05; 1.52 | 1 of 243 | 184 |
| 71345 | 92.9 | 92.8, `giant3` | 0.04; 1.23 | 1 of 248 |  |
| 71346 | 90.7 | 87.4, `giant4` | 0.04; 0.84 | 0 of 248 | 6 |
| 71347 | 93.1 | 91.9, `giant3` | 0.03; 0.88 | 0 of 244 |  |
| 71348 | 94.1 | 91.3, `giant4` | 0.04; 1.30 | 1 of 217 |  |
| 71349 | 94.4 | 88.8, `giant4` | 0.04; 0.93 | 0 of 232 | 6 |

| seed | row | what happened |
|---|---|---|
| 71340 | 8 | Just after a restore, the leader was cut off with two workers, and a third was frozen. The next leader could grant no host until their leases had ended. A third start waited for another restore |
| 71340 | 20 | [A retry got 503](../bugs/721-retry-refused-without-fault.md) without a fault. That is mended |
| 71342, 71343 | 8 | The coordinators convened while each request to the store took up to 2 s. Starts took up to 4.7 s |
| 71342 | 25 | A crawl began before the store had it, as it may after 0.4 s, and all coordinators lost their disks 14 ms later. It had not been confirmed, and its key made another. Not mended |
| 71343 | 6 | Convening and restores cost `giant3` 4.6 points, which it could not make up for |
| 71344 | 184 | [A check left out the replica](../bugs/722-check-leaves-out-replica.md). That is mended in part |
| 71346 | 6 | `giant4` had twelve holders. One drained while the store was slow, and the crawl stood still for 9 s |
| 71349 | 6 | `giant4`, whose demand is met and which so cannot be repaid, fell short alone. Its losses were not traced |

### Seven seeds on too few cores
Up to five clusters shared six cores, of which the machine's host took a fifth. **None passed.** The first three ran on 144b126c, and the others had most of 1d359f28. An eighth, 71336, was stopped in its calm to free the cores.

| seed | `giant2`, % | worst share, % | start, p50; p99 | late starts | rows broken |
|---|---|---|---|---|---|
| 71330 | 83.5 | 79.8, `giant0` | 0.30; 5.02 | 9 of 201 | 6, 8, 20 |
| 71331 | 86.1 | 84.5, `giant0` | 0.40; 2.54 | 5 of 202 | 6, 8, 20 |
| 71370 | 88.1 | 83.3, `giant0` | 0.37; 2.24 | 4 of 175 | 6, 8, 20 |
| 71332 | 82.5 | 79.6, `giant0` | 0.39; 2.00 | 2 of 119 | 6, 8, 20, 78 |
| 71333 | 81.6 | 77.0, `giant0` | 0.52; 4.38 | 19 of 207 | 3, 6, 8, 20 |
| 71334 | 82.4 | 80.5, `giant0` | 0.49; 4.47 | 6 of 172 | 6, 8, 20 |
| 71335 | 81.1 | 75.2, `giant3` | 0.51; 6.01 | 23 of 241 | 6, 8 |

Row 20 was broken by the last page of WASAPI's lists, which is mended, and row 3 by the `HEAD`s above.
In 71332 a coordinator needed 8 s to rejoin. By then the store was another cluster's, so it stayed out, and broke row 78. That is not mended.

## Earlier on format 9, on busy cores
    lab/promises/check.sh --strict --with all --seed 71310

**None of ten new seeds passed.** They ran just before 9cf527d, with a judge that no longer excuses the wait for a third coordinator, or a node that exits on a wrong store.
Five ran side by side on ten cores, which were 89% busy in a calm, on a machine with a load average of over 130. So they cannot be compared with the runs on a quiet machine below. None was repeated or left out.
Without faults, shares were at least 95.3%, and starts took 0.2 to 0.6 s at p99. Among faults:

| seed | `giant2`, % | worst share, % | start, p50; p99 | late starts | rows broken |
|---|---|---|---|---|---|
| 71310 | 85.1 | 84.8, `giant3` | 0.27; 3.24 | 13 of 204 | 6, 8 |
| 71311 | 91.6 | 84.9, `giant3` | 0.16; 3.32 | 6 of 188 | 6, 8, 174 |
| 71312 | 92.0 | 86.8, `giant3` | 0.19; 1.08 | 0 of 178 | 2, 6, 34 |
| 71313 | 92.3 | 88.4, `giant0` | 0.17; 5.25 | 4 of 221 | 6, 8, 145 |
| 71314 | 92.5 | 86.1, `giant3` | 0.22; 3.22 | 4 of 182 | 6, 8, 20 |
| 71315 | 86.8 | 82.4, `giant0` | 0.41; 4.25 | 14 of 196 | 6, 8, 20 |
| 71316 | 87.3 | 84.7, `giant4` | 0.47; 7.09 | 20 of 192 | 6, 8 |
| 71317 | 91.1 | 85.7, `giant0` | 0.29; 3.36 | 5 of 227 | 6, 8, 78 |
| 71318 | 88.4 | 88.4, `giant2` | 0.29; 3.33 | 8 of 227 | 6, 8 |
| 71319 | 86.9 | 81.7, `giant4` | 0.29; 3.35 | 6 of 218 | 6, 8 |

| row | what happened |
|---|---|
| 2 and 34, links | [A collision of hashes](../bugs/751-collision-makes-a-calendar.md) made a trap of a giant's site. That is mended |
| 6 and 8, shares and starts | [Bug 713](../bugs/713-shares-among-faults.md) has the account, and twelve shorter runs |
| 20, answers | In 71314 one retry got a 503 without any fault, and its repeat a 201. In 71315 a page of a WASAPI list that was begun among faults got 503 for 450 s, until the run ended. That answer says to list again, and the client asked for the same page |
| 78, answers without the store | A coordinator was still rejoining on an empty disk when the store went, and answered 503 until that was back |
| 145, aliases | A page was fetched under two of its names, around a hand-over among faults |
| 174, replay | A public link got 429 after 8 s, among faults |

Those of row 20 have since been mended, and so has [the likely cause](../bugs/717-hung-store-called-busy.md) of 174. That of 145 did not recur, and neither it nor 78 is mended.

### Three more seeds, with three cores each
These ran on 45580db, while the machine's other load fell. All kept their shares, and **one of three passed**.

| seed | `giant2`, % | worst share, % | start, p50; p99 | late starts | rows broken |
|---|---|---|---|---|---|
| 71320 | 94.3 | 92.3, `giant3` | 0.03; 1.75 | 1 of 274 |  |
| 71321 | 92.7 | 91.0, `giant4` | 0.03; 2.88 | 5 of 226 | 8 |
| 71322 | 94.8 | 92.4, `giant3` | 0.03; 1.92 | 2 of 213 | 3 |

In 71322 a crawl tested a failing host by `HEAD`s for made-up URLs, which row 3 does not allow.

## On format 8, on a quiet machine
[The recorded check](../../lab/promises/README.md) ran on 314992e, with ten new seeds side by side on a quiet machine, and three cores for each. No run was repeated or left out.

    lab/promises/check.sh --strict --with all --seed 46100

**Four runs of ten passed, where the aim is nine.** No run showed a page lost or doubled, a wrong byte, a count that fell, or a commit by an old holder.
Each had about 60 faults, 180,000 calls and 235,000 requests at the sites.

A share is the worst giant's, and a start is p99 in seconds. Without faults, shares were at least 95.9%, and starts took 0.05 to 0.09 s. Among faults:

| seed | share, % | start | late starts | rows broken |
|---|---|---|---|---|
| 46100 | 93.0 | 1.36 | 1 of 248 | |
| 46101 | 91.9 | 0.69 | 0 of 263 | 78, 145 |
| 46102 | 91.2 | 1.37 | 0 of 250 | |
| 46103 | **88.7** | **5.73** | 9 of 243 | 6, 8 |
| 46104 | **86.8** | 1.51 | 2 of 262 | 6, 35 |
| 46105 | 90.2 | 0.92 | 0 of 235 | |
| 46106 | **88.4** | 0.75 | 0 of 272 | 6, 35, 184 |
| 46107 | **89.5** | 0.70 | 0 of 250 | 6, 78 |
| 46108 | 90.2 | 0.53 | 1 of 243 | |
| 46109 | **88.9** | 1.77 | 1 of 217 | 6 |

None of these breaches is mended.

| row | what happened |
|---|---|
| 6, shares | `giant2` fell short in all five runs, and three other giants in 46109. These losses were not traced |
| 8, starts | The slowest followed a restart of all coordinators, beside lossy links and a store that wrote very late |
| 35, slots | Once in each of two runs, a worker had 35 requests open, where 34 are allowed. Both times, one of them was an import's |
| 78, answers without the store | Coordinators had restarted as the store went away, and still answered 503 over 15 s later, while it hung or was slow. [The limits](../../docs/limits.md) admit that |
| 145, aliases | After a hand-over, a page was fetched under its second name, and the first became the redirect. It was fetched once, so the row holds as it is written. The script also wants the first name, which the documents promised at 5a69b05 |
| 184, the replica | The store was full just as a file was restored. Three minutes later the file was still missing, and its copy was sound. By the code, a failed restore is tried again only after ten minutes |

### Earlier runs
Two more were made while the new scripts were written, beside other work. Seed 46003 passed at 11e39ca, with a share of 93.1% and starts of 1.05 s.
Seed 46002, at e213a6e, broke row 6 with 89.4%, and row 174 by [a slip in its script](../118-old-bugs-and-promises-checked.md#the-promises). There `giant2` lost 2.5 points to slow returns to full speed, 1.6 to reloads, 1.3 to lost borrowers, 1.0 to leases, and the rest in small parts.

At 2f1f981, three of ten had passed. Starts broke in five of those, with up to 5.29 s, and shares in four, with 87.6% at worst. Four runs at 17f5de1a kept shares of 91.9% to 94.8%, and their starts.
Those had neither the replica nor the nine newest scripts.
