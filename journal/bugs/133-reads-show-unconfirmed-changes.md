# 133. Reads show changes that are not confirmed, and may then be lost

Status: open
Still wrong: While the store is away, reads show changes and scheduled runs that are not yet safe. If the coordinators then lose their disks, those changes are undone and those runs are made again.

**Found by** a recorded load with old and empty disks during outages of the store, after 101 was mended.

**Showed as** names, limits and hosts that went back to an earlier value, a cancelled crawl whose counts changed, states without an event, and scheduled runs that were made twice. Both seeds that were run showed some of these.

**Cause.** By reading: a change is in force and shown at once, so that it works in an outage. Its answer now says that it is not safe, but a read does not. A schedule's run is such a change too.

**Fix.** Not attempted. Reads would have to wait for the store, or mark what it lacks.
