# 21. One secret between nodes, and bounds on what a tenant's calls can cost

Nodes trust each other by one key, which is derived from the cluster's secret and from the number of the data format, so that versions which cannot work together cannot connect.
The API validates exactly what its handlers get, and makes each tenant wait behind its own calls.

## Between nodes
Whoever reaches a node's port could commit pages, vote in the ledger or read any tenant's crawls, so
every port but the API needs mutual TLS. But a certificate authority, with files to hand out and
dates to watch, is the step that people skip, and a thousand workers come and go.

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

### What it does not give
- A worker is trusted as much as a coordinator. It has the secret anyway.
- Anyone who can connect sees the public key, and can try secrets against it offline. HKDF does not
  slow that down: the secret must be random, like the one that `fairshare up` makes.
- Changing the secret means restarting all nodes.
- etcd reads keys only from files, so a coordinator writes the derived key into its directory, mode 0600.

### The price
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

## A later fix: workers get a token of their own
The first limit above was a wrong guess about where the risk lies. Workers parse what strangers send, there are hundreds of them, and each held the operator's token. So one that was broken into owned
the API, the ledger and every archive. A review also found that a signed link for a report downloaded the WARC too, since its signature covered the crawl and not the output.

| option | why not |
|---|---|
| random tokens, kept in the ledger | They could be revoked one by one. But a worker could not be set up before the cluster runs, and the handshake would depend on the ledger |
| a certificate for each worker, signed by the coordinators | Workers could be told apart. But each may still hold any crawl, so that protects little, and it needs a step of enrolment |
| **one token, derived from the secret by HMAC** | |

These were weighed on paper. The key for calls between nodes now comes from the workers' token, and the key for the ledger's ports from the secret alone. The format's number goes into both keys but
not into the token, so an upgrade changes no configuration. A signature now covers the path that it opens. `go test ./lab/e2e -run ContractOfTrust` tries the token on every operation in the API's document.

The price is that the token cannot be changed without the secret. It also still lets its holder join as a worker, or pose as a coordinator towards workers whose traffic it can divert.

## A later fix: nodes whose formats differ refuse each other
The guide said that formats only gain fields, and described a rolling upgrade. That was checked independently, from 3023e40 to 68d2a15,
during `lab run bad-week`, with two workers left on the old version.

- **Saved pages were lost.** A crawl went from a new holder to an old one, and packs that its archive named were then collected. The new
  holder had logged where it had moved some spans (324481a). The old one ignored that field, so its next checkpoint named the
  originals again, which the collector had rightly given up. The same run on either version alone lost nothing.
- **URLs were given up** as if robots.txt forbade them, probably because its rules travel in a new form (3f3528b).

Gaining a field is harmless only if ignoring it is. We do not test releases against each other, so we no longer claim that they mix.

A number in the lease would have kept old workers out, but not old coordinators, whose collector reads the same logs. So the number
(`wire.Format`) goes into the derivation of the [nodes' key](21-security-and-versions.md). That covers every connection, and versions
that were built before there was a check. The price is that such a node looks like one with a wrong token, so its log names both causes.

Stopping everything works. We ran two minutes of `garbage` (with `--seal-age=60s --seal-size=20MiB`) on 3023e40, killed all nine nodes after 40 s, started them on cd44cd3, and went on
with its random faults. The audit passed, with 70,521 pages. `FAIRSHARE_TEST_OLD=PROGRAM go test ./lab/e2e -run Operating/upgrade` makes an orderly stop.

### Going back to an older release
Stopping everything and starting an older release would lose pages in the same way. So each coordinator writes the number into its guard's record,
which it saves before it first votes, and refuses a record with a higher one. Workers need no check, as they cannot join without a coordinator.
A mark in the store would also cover a restored directory, but a coordinator must be able to start while the store is down.

### If nobody raises the number
- A test in `internal/lint` holds a digest of the `.proto` files, and fails until the author of a change has decided. That would have missed the
  second failure, where only the meaning of some bytes changed, so the digest takes in a sample of robots rules too.
- `pack.ReadLog` refuses a log with a field that it does not know. Holders, sealers and the collector all read through it. The crawl then
  waits, and the collector keeps every generation that its head may name. This alone would have turned the loss into a stall.

### Limits
Nothing notices a change to the frontier's own encodings, or to what a field means, and unknown fields of a head are not looked for.
Builds from before the number cannot connect to newer ones, but started all together they still open newer data.

## The handler must get what was validated
The API uses huma, so that the types which validate input also make the OpenAPI document. Reading its source
showed two things that its defaults would have got wrong here.

**Zero is not absence.** Its `default` tag fills in fields that are zero, and `delay_ms: 0`, `max_depth: 0` and
`embeds: false` all mean something. Every request field is a pointer, or a `Nullable` where null means "no limit".
Creating a crawl and changing one are then the same step: lay what was sent over the defaults, or over what is there.

**It decodes twice.** It validates a generic decoding of the body, and then decodes the bytes again into the
struct. `encoding/json` reads the same bytes differently for a struct: it ignores the case of keys, and merges
repeated objects. So `{"weight": 1, "Weight": -1}` would be checked as 1 and arrive as -1, and
`{"politeness": {"connections": 9999}, "politeness": {}}` would not be checked at all. Huma's switch for strict
case is a global variable, and does nothing about the second. Our decoder refuses keys that are not in lower-case
ASCII, and fills the struct from a re-encoding of the generic value. Both bodies are in
`TestBadInputNamesItsFieldAndChangesNothing`.

Patterns are bounded by the size of their compiled programs, 50,000 instructions for a list, and not only by their
text: `x{1000}` is seven bytes, and runs against every link on a worker that other crawls share.

We checked it with Schemathesis 4.32:

    fairshare up --data /tmp/c --workers 0      # no workers, so the seeds that it invents are never fetched
    st run http://127.0.0.1:7700/openapi.json -H "Authorization: Bearer $(jq -r .token /tmp/c/cluster.json)" \
      --checks not_a_server_error,response_schema_conformance,content_type_conformance,status_code_conformance

The first run (6,274 cases) found no server error, and one fault: the download's errors were missing from the
document. After that was fixed, 3,296 cases passed. Most crawls that it invents are refused for their seeds, so it
says little about what follows validation there.

## A dashboard without cookies or markup
The dashboard shows text that strangers chose, to a person who may hold the operator's token. This was decided by
reasoning; there was nothing to measure.

**Where the token lives.** A session cookie would need a defence against forged requests on every call, and a second
way into the API. The token stays in the tab's session storage and travels in the same header as any client's, so
another site has nothing to ride on. The price is that a script running on the page could read it, and that a new tab
has to sign in again.

**So no script may get in.** Pages are built from elements and text nodes. The content security policy allows only our
own files, and requires Trusted Types while permitting no policy, so the browser refuses any assignment to
`innerHTML`, including one added carelessly later. `TestHostileTextIsOnlyText` checks both in Chromium.

**Downloads.** A browser cannot add a header to a download that it streams to disk, and fetching an archive into a blob
does not work for a large one. A token in the URL would end up in histories and proxies' logs. The page asks for a link
with a signature instead: an HMAC over the tenant, one crawl, and an expiry 15 minutes away. Any coordinator can check it
and none stores it. At first that meant that revoking a token did not recall its links; now the HMAC covers the token's digest. An archive only grows at its
end, so its length is its ETag, and a client that resumes an earlier length gets the rest of that version.

**What the screenshots showed** (`FAIRSHARE_SCREENSHOTS=DIR go test ./internal/dashboard`). Pending URLs divided by the
rate gave "1 s left" for a crawl with 100,000 pages to go. The page now says "growing" while more URLs are found than
fetched, and gives a lower bound otherwise.

## One tenant's calls must not delay another's
A new crawl's wait begins with a POST, so a coordinator that is busy with someone's polling loop breaks
the promise about starts before the scheduler has seen the crawl. But honest use is heavy too: 300 new
crawls in a second, or thousands of crawls polled. A limit that answers 429 to those is itself a missed start.

Each tenant therefore has a limiter for reads, one for writes and one for downloads: a bound on calls
running, a rate, and a queue. A call over the bounds waits behind that tenant's own calls of that kind. It is
refused only beyond 4,096 waiting, or after 10 s.

    GOMAXPROCS=2 go test ./internal/coordinator/server -run '^$' -bench Flood -benchtime 1x

One tenant calls over 512 connections as fast as it can; the table shows a neighbour's status calls. The
operator has no bounds, so its flood is the "none" row. The flood, the coordinator and the neighbour share two
threads, on a machine that had other work. One run each.

| flood | bounds | flood's calls a second | neighbour p50 | p99 |
|---|---|---|---|---|
| status of one crawl | none | 15,900 | 33 ms | 62 ms |
| | limiter | 5,000 | 0.6 ms | 30 ms |
| list of 1,000 crawls | none | 270 | 2,760 ms | 3,520 ms |
| | limiter, a flat price for a list (7cd67eb) | 313 | 0.5 ms | 213 ms |
| | limiter, charged by the reply's size (f4745d6) | 54 | 0.5 ms | 3 ms |

**Wrong guess:** that a list could have one price, 21 status calls. At that price the flood still filled
both threads, and only the bound on running calls helped. The price cannot come from `limit` either, since
one crawl with 10,000 seeds is as long as a list. So a call is charged afterwards, one call for each 8 KiB of
JSON. Pacing happens after a call has got its place to run; otherwise the whole queue would pass before the
first debt was recorded.

**Not explained:** the p99 of 30 ms under the bounded flood of status calls. It was 29 ms before the change too.

**Not covered:** the bounds are per coordinator, there is none over all tenants together, and calls with a
wrong token have no tenant to be charged to.

## Attacking the API
We read every route as someone with one tenant's token, or none, and tried what looked promising. We found no way to read or
change another tenant's crawl. We found six to do harm. Each test below failed before its fix.

| attack | what happened | now | test |
|---|---|---|---|
| submit 1 MB of seeds, suspend, repeat | Suspended crawls count against no limit, so every coordinator's memory and etcd would fill | 256 MiB for each tenant; bodies count against its rate | `TenantCannotFillTheLedger...` |
| list those crawls | The reply is built in memory: 19 MiB for 20 crawls, and a page may have 1,000 | a page ends after 8 MiB | `ListOfHugeCrawls...` |
| 3 KB of pattern, repeated `{1000}` | Refused, but after allocating 630 MiB to find out | sized before it is compiled | `HugePattern...` |
| no token: promise a body and stall, or never read the reply | The connection stayed for ever, since net/http drains the body even of a 401 | a minute for each | `StrangerCannotHold...` |
| no token: 1,500 such connections, against `ulimit -n 1024` | A new worker could not join | the API gets half of the files, and it joins | by hand |
| keep a download link from a stolen token | It worked after the token was replaced | its signature covers the token's digest | `ChangingATokenRecalls...` |

The first three share a cause: we had bounded the *number* of calls and the size of a body, and not what a small call can cost.

On a cluster with TLS over Ceph, a coordinator's three other ports refused a client without the certificate, and no token or
store key was in any node's log or in a coordinator's or worker's arguments.

What remained:
- Strangers have no rate limit, and can use up the API's connections. Limiting by address belongs in a proxy: behind one, we
  would see a single address.
- A tenant's calls are bounded, but not the reads from the store that they cause. A list of 1,000 retired crawls is 1,000 reads.
- A tenant has no quota of storage.
- One secret is both the nodes' key and the operator's token, so Prometheus and every worker hold it, and a node's certificate lets
  anyone test guesses offline. Coordinators warn of a short one.
