# P3: a worker beside a coordinator advertised 127.0.0.1

Debian maps a machine's own name to 127.0.1.1. A worker took its address from the route to the first coordinator in `--join`, so no other machine could borrow from it, and a giant got half its share.

A worker or renderer now prefers any route that is not loopback. If there is none, and the coordinator is named, it listens on every interface and advertises that name, which other machines resolve for themselves.

Checked independently, `--join 127.0.0.1:7700` still left it on loopback. That names no machine, so the coordinator now says which address it advertises, before the node serves or takes a lease, and the node takes the way to that.
A cluster whose coordinator advertises loopback stays there, and so does a node whose `--listen` or `--advertise` says so.

**Tests:** `TestNodeBesideACoordinatorDoesNotAdvertiseLoopback` and `TestNodeThatJoinsLoopbackFollowsItsCoordinatorsAddress`. **Cost:** one new field between nodes.
