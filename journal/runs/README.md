# Past runs

Each report tells what was run, at which commit, and what it showed. Its commands and names are those of that commit. [The results](../../docs/results.md) have the latest figure of each kind.

| report | what it has |
|---|---|
| [Measurements of format 11](format-11.md) | The cost of a URL and of a rendered page, the strict check, downloads, and one giant crawl |
| [The earlier results](earlier-results.md) | The page of results as it stood at format 11, with its comparisons of commits |
| [The recorded check](recorded-check.md) | What clients sent and got back while nodes failed, held against each promise |
| [The whole check](whole-check.md) | The lab's workloads with new seeds, on one machine |
| [Losses of power](power-loss.md) | Every feature on seven VMs that lose their power, with cuts, slow disks and clocks that jump |
| [Failing parts](failing-parts.md) | Requests that arrive late, slow and full disks, and a lost majority of disks, on separate VMs |
| [Attacks by one tenant](attacks.md) | Seven ways in which one tenant could hurt another, and what became of them |
| [Trouble and old disks](trouble-and-old-disks.md) | Sites, names and workers that fail for up to ten minutes, dead hosts, and coordinators on old or empty disks |
| [The real day](real-day.md) | Small crawls on a web like the real one, and how weak and shared hosts are treated |
| [The design target](design-target.md) | Tens of thousands of pages a second on separate VMs |
| [The first results](first-results.md) | The only run of each size from 10 to 1,000 workers, and each first aim against what was measured |
| [Archives of real sites](real-sites.md) | Seven real programs against Wget and Heritrix, `max_pages`, hostile pages, and the price of rendering |
