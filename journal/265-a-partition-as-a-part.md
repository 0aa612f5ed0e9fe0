# 265. A partition as one part of a divided crawl

**The problem.** A part has only some registered domains, but a divided crawl must save what an undivided one saves. Links, embeds, redirects, scripts, the scope and most limits cross domains.

## What crosses, and how
| what | how |
|---|---|
| links, embeds, links beyond `max_depth`, a moved seed's key of the scope | as mail. It turns off inside the frontier, behind the cache of recent links, so a font that every page embeds is sent about once |
| the scope | The part that owns a link's domain judges it, and keeps it if it is refused. A key such as `gov.uk` goes to every part |
| seeds | Each part reads every list, and admits its own |
| a redirect that may be a check of cookies | A *forerunner* follows it without saving anything |
| a script's file | The render waits while any other part has work, or any mail is on its way |
| `max_pages` | committed grants |
| `max_linked_files` | grants in the root's memory |
| `max_bytes`, `max_frontier`, room for embeds | the others' totals, and an equal share of what is left |
| `max_tiles` | the others' totals alone |
| links that expire | The site waits while they are in the mail, and while their host's part says that it has some |
| `seed_leads_nowhere` | Each refusal is mailed back to the seed's part, which counts |
| a cookie of consent that a browser gets for another domain | as mail |
| giving up hosts, `embed_wait_s` | They wait until no other part has work of that kind |
| other cookies, traps, limits of hosts and domains, classes of pages, lessons | They stay in the part |

## Options
**The scope.** We could have sent each moved seed to every part, as workers get it now. But a part with the newer scope would mail links that a part with the older one misjudges, and each moved seed would have all parts read their pages again. So a part always behaves like a crawl with a list. It never drops its kept links, since it cannot tell when the last seed elsewhere has moved.

**Redirects.** The first version sent a forerunner for every temporary redirect of a page. That asks for each such target twice, and a link that works only once would then be saved as "expired", with no warning. Now a forerunner needs a sign of a way back: a cookie, or the page's domain in the target's query. A check without such a sign fails with a warning (bug 2521).

**Linked files.** An equal share of what is left, taken anew with each answer, saved up to 131 files under a limit of 100. One part sits on its share while the others use up the rest. With grants it is 100 in each of 100 seeds.

## What the comparison found
`TestADividedCrawlSavesWhatAnUndividedOneSaves` crawls a random web whole and in one to five parts, with a real root, crashes and lost answers. We had not foreseen any of these:
- A render was sent once the *crawl* had settled enough URLs, so other parts' pages could stand in for its own.
- Shorter ways are read only once some page lies at `max_depth`. That page may be another part's, so the news is now mail.
- A forerunner's `robots.txt` led to the sitemaps of a site that the crawl only embeds. The first fix then lost the sitemaps of a site that it came to explore later, in 2 of 400 seeds.
- All parts spent the same room for embeds at once. Each now assumes that the others have taken as much as it has since the root last heard.

The count of `depth_limit_reached` differs between a crawl with a list and one without, divided or not. So the test compares only whether there is that warning.

## Numbers
All are from four cores of a busy machine.

| | whole | divided |
|---|---|---|
| embeds that are lacking at a `max_pages` of 60 to 600, mean and most | 1.6 and 3 with one part | 3.6 to 6.0 and 17, with two to five parts |
| `BenchmarkReadList -list.parts N`, µs for each listed seed, one run | 11.0 | 3.3 with 4 parts, 1.3 with 16 |
| CPU for a page with 50 links, of which 5 cross domains, one run | 294 µs | 292 µs with 4 parts |
| bytes of log for such a page | 205 | 1,215 |

The last two are from a test that we did not keep: 60,000 listed domains on `dividedBench`, at 2,000 pages a second for each partition. They include the bench's own work.

An undivided crawl pays nothing that we can measure. `BenchmarkHolder` took 106, 101 and 110 ms before, and 84, 98 and 121 ms after, in turns.

    go test ./internal/partition -run 'Divided|AnotherPart' -divided.seeds 1000

## What is weak
- Each step of a script that needs another part's file takes two commits of parts and two of the root.
- The count of a seed's refused links is only in memory, so a lost holder can lose that warning.
- If a new root's first answer to a part is lost, the crawl may pass `max_linked_files` by that part's last grant.
