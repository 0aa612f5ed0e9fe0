# P3: a worker beside a coordinator advertised 127.0.0.1

Debian maps a machine's own name to 127.0.1.1. A worker took its address from the route to the first coordinator in `--join`, so no other machine could borrow from it, and a giant got half its share.

A worker or renderer now prefers any route that is not loopback. If there is none, and the coordinator is named, it listens on every interface and advertises that name, which other machines resolve for themselves.
Only `localhost` or a loopback address in `--join` still keeps it on loopback, since that names no machine.

**Test:** `TestNodeBesideACoordinatorDoesNotAdvertiseLoopback`. **Cost:** none.
