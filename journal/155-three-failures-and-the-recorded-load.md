# 155. Three failures on a busy machine, and the recorded load

Three tests of `lab/e2e` each failed once on an overloaded machine.

**A frozen worker kept its crawls until it thawed.** The freeze lasted 8 s, and a worker that has been short of CPU has a lease of 9 to 12 s. So the run lacked its evidence of a takeover, and no promise was broken. With all workers on one core, each asked for that lease, and the frozen one kept its crawls for 8.8 s.
The freeze now goes on until the successors are shown, for up to 12 s more, and the next fault waits for it.

**Release 2d4cedb did not pause a crawl of 240,000 links within 45 s.** Its log had a time-out of Ceph, and we first blamed that. But the old program is simply counting: that takes 2 s alone, and with five such clusters on three busy cores several of 35 runs were still at it after 45 s.
That set-up now waits for as long as `discovered` rises. What is asked of the new program is unchanged.

**`a ledger store is added` was not reproduced**, and its output was not kept. It passed 60 runs at six to three cores, and 16 at four to one core. Three of its calls were tried only once, so any election would have failed it. They now repeat after a 503.
So that the deletion cannot pass by making room first, the bucket stays full until it is confirmed.

## The recorded load
An independent checker judges clients' calls while coordinators return on old disks in outages of the store. On five new seeds, with 5,799 changes, it found no confirmed one lost. But it has these complaints.

| the complaint | why |
|---|---|
| A value went back and forth. An ended crawl changed or ran again. A state had no event. A link served a page of a running crawl, or a collection lacked those of an ended one | Bug [133](bugs/133-reads-show-unconfirmed-changes.md). None is left without the reads that saw a thing in an outage, while a change of it was unconfirmed |
| Damage is reported | The checker finds `"damaged": 0` in the `result` of an unconfirmed 503 |
| An answer cannot be read | The load takes an imported file whose name has no extension for JSON |
| A damaged file was not restored | It was. The load asks for the WARC of a pruned run, whose files WASAPI now lists, and rightly gets 404 |
| A listed record was not served | Bug [174](bugs/174-full-store-purges-pruned-run.md), once |
