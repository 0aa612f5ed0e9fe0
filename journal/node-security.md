# One secret, one key, no files

## The problem
Whoever reaches a node's port could commit pages, vote in the ledger or read any tenant's crawls, so
every port but the API needs mutual TLS. But a certificate authority, with files to hand out and
dates to watch, is the step that people skip, and a thousand workers come and go.

## Options
Weighed on paper; only the last was built.

| | why not |
|---|---|
| send the secret as a token, over unverified TLS | an impostor collects it, and it is the operator's token too |
| the operator's own authority | the most control, and set-up is no longer one variable |
| derive an authority, and let each node sign its own certificate | looks like identities, but any node could sign any name |
| **derive one key, which all nodes share** | |

HKDF turns the secret into an Ed25519 key. Its signatures are deterministic, so every node makes the
same certificate, and trusts only that. It is valid from 1960 to 9999 and names no address, so neither
a wrong clock nor a proxy matters. gRPC, etcd's peers and the disk guard all use it.

## What it does not give
- A worker is trusted as much as a coordinator. It has the secret anyway.
- Anyone who can connect sees the public key, and can try secrets against it offline. HKDF does not
  slow that down: the secret must be random, like the one that `fairshare up` makes.
- Changing the secret means restarting all nodes.
- etcd reads keys only from files, so a coordinator writes the derived key into its directory, mode 0600.

## Cost
A coordinator has over a thousand peers. Two runs on a very busy machine; both ends are counted:

    go test ./internal/rpc -run - -bench Connection -benchtime 1000x
    go test ./internal/rpc -run - -bench Call

| | memory held for a connection | connecting, and a first call | a call of 1.5 KB |
|---|---|---|---|
| gRPC's buffers and windows | 142 KiB | 2.4-2.5 ms | 70-101 µs |
| **no read buffer, a fixed window** | 78 KiB | 2.4-2.5 ms | 68-83 µs |

The memory is nearly halved. We expected calls to be cheaper too, but the difference is within the noise.

A peer that falls silent is dropped after at most 15 s, since gRPC allows a client no ping sooner than
10 s (`FAIRSHARE_TEST_LONG=1 go test ./internal/rpc -run OneWay`). That only cleans up: a lease of 3 s
depends on each call's own deadline.
