# 716. One passing 502 costs a site six more requests

Status: open
Still wrong: One passing 502 can cost a site three HEADs and three reads of robots.txt in a second.

**Found by** an independent check.

**Showed as** one passing 502 can cost a site three HEADs and three reads of robots.txt in a second.

**Cause.** Not traced.

**Fix.** None has been tried. Those requests come from `partition/trouble`.

**Cost.** None.

**Test.** None yet.
