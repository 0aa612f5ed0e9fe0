# worker 2: a crawl stood still among 100,000 dead hosts

**How it showed.** `lab run dead-hosts --seed 7303` left a crawl unfinished after 370 s, and its live pages stood still for 200 s. Three quarters of its holder's CPU went into `history.putTrouble`.

**The cause.** Beyond 32,768 remembered hosts, each failure walked all of them in search of one that may be forgotten. While all were in trouble it found none.
The loop is older than the other fixes, but the same run had passed before them, in 234 s.

**The fix.** A failure looks at 32 hosts at most, from a random place. It adds only one, so the number still falls. The run passes in 155 s. The cause was found and the fix was tried independently.

**Test.** `TestAFailureLooksAtFewOtherHostsAndTheirNumberStillFalls`. **Cost.** While nearly all hosts are in trouble, those that have recovered are forgotten later.
