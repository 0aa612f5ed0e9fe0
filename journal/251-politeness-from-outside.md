# 251. Provisional grants and lanes, checked from outside

An independent check of [227](227-a-start-is-one-write.md) and [224](224-lanes.md). It found no fault of the program.

Three coordinators and three workers ran as processes, in a network namespace with mock sites and a mock S3. The sites recorded each request. A cut dropped a node's packets to the coordinators.

| trial | result |
|---|---|
| Three storms of 55 s with `--max-width 1`. The leader, a worker or both were killed, paused or cut off, 29 times in all. Pairs of crawls started at one host just before each fault and throughout. Two addresses were shared, with delays of 0 to 2 s. | In 6,839 requests no host had two open, no rest was over 20 ms short, and no address had more than 8 open. All 674 short crawls ended whole. |
| 18 tokens were revoked, 12 of them while a follower was paused or cut off. Each then submitted at that follower and at the leader: with the old key, with the old key and another body, with a new key, and with none. | All 144 answers were 401, and the new seeds got no request. |
| A crawl was submitted while the store answered 503. A coordinator and a worker were then killed. | The repeated key gave the same crawl. Its archive had each of the 40 pages once. |
| The operator lowered the limits of hosts, at own and shared addresses. The leader and a worker were then cut off. | No later rest was short. |
| The same, while one worker was cut off and another was paused. | Three of nine hosts got five more short rests each, all within 0.8 s. |
| An address of 16 or 60 hosts answered 429 for a second: without a fault, with a worker cut off, and with all coordinators cut off. | It narrowed as under 67821301, except in one run. |

In that run all coordinators were cut off, and only one request was open when the refusals began. Afterwards the address had 14 to 17 requests open, where 67821301 had 9. The run did not record whether that request got a 429. With four refusals each, five further runs narrowed to 8 or 9, and five of 67821301 to 7 or 9.

Not checked: the rule of one quick connection with mixed delays, pages with embeds, and whether a given request used a lane or a provisional grant, which a site cannot see.

## Other tests that were replaced
| test | verdict |
|---|---|
| `TestSavingGoesOnWhileOneDiskOfTheStoreStarves` | Its limit is the same, and its premise is narrower: no object has all four names on the starved disk. The design accepts that case, so this is sound. Such an object still stalls a crawl, and no test covers it. |
| `TestRetriesOfManyScriptsDoNotSwellAWorker` | As strict. It still needs 30 retries that get 201, within the same memory. It repeats only a 429, and then the retries come more slowly. |
| "beside terms that must be read" in `TestWhateverScrollsIsScrolled` | **Weaker.** The old terms had some 1,900 screens and gave no warning. The new ones have under 50, since the old ones now warn for nothing. That is the price of [2333](bugs/2333-watched-box-left-in-silence.md), and `docs/limits.md` states it. No case now shows that a page's other items load beside such terms. |
