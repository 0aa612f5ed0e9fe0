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

## Bugs that were found later

### L10: nothing noticed a change in the frontier's encodings, or fields that an older node drops

Nodes of different formats refuse each other, but only if someone has raised `wire.Format`. No loss had come of these gaps yet.

**The frontier's encodings** are written by hand, and its tests read only what the same code had written. A change to both sides passed, and would have made every stored frontier unreadable, or forgotten what it had seen.
- `TestFrontiersOfEarlierReleasesAreReadExactly` opens frontiers that f72ae09 and format 6 wrote, small and spilled. Each must give exactly its pending URLs, and still know those that were done.
- `TestWhoeverChangesAFrontiersEncodingHasDecidedOnItsNumber` fails when the code or the constants of those encodings change, as the test for the `.proto` files does.

We changed `hostBits`, and swapped an entry's depth and seed in both the writer and the reader. Both tests failed each time.

**Unknown fields.** A holder writes each position and checkpoint afresh, and looked for unknown fields only in parts of the log. A coordinator dropped those of a head at its next change.
A log or a position with an unknown field at any depth is now refused, which is no damage: the crawl waits for the newer release. A head keeps its own.
The tests are `TestACrawlWithFieldsOfANewerReleaseIsNotOpened` and `TestAChangedHeadKeepsAllItsFieldsAndThoseOfANewerRelease`.

**The cost.** No format changed. The number of a field that goes must be reserved, or old logs would pass for newer ones.

**Checked independently.** No stored message has lost a field since f72ae09, so none of its logs can pass for a newer one. The two tests of unknown fields fail without their fixes.

### S1: a stranger without a token killed a coordinator

Silent connections to the three ports for nodes used up the process's files, and etcd then exited. At the API's port, 3,000 heads of 12,900 empty fields took over 4 GiB.
Only the API's listener had a limit, and that let whoever came first lock all others out. A head was bounded in bytes, though each field costs a hundred more.

Every port of every node now counts the connections that have not shown who they are (`internal/sys/lobby`). When they are too many, the address that has most loses its oldest,
so a flood from elsewhere never ousts a node or a user. The API counts known connections too, by tenant, so one tenant cannot take them all.
A node's handshake may have 16 KiB, and a head 16 KiB and 128 lines, which are counted as they arrive.

**Tests:** `TestSilentStrangersCannotUseUpACoordinatorsFiles`, `TestSilentStrangersCrowdOutNoCaller`, `TestHeadOfManyFieldsIsRefusedAsItArrives`,
`TestAServerKeepsLittleOfAStrangersHandshake` and `TestFloodOustsOnlyItsOwnOldest`.

**Cost:** with `--tls-cert` the API no longer offers HTTP/2, on which one connection could hold 250 calls. The CPU that strangers' handshakes take is not bounded.

**Checked independently,** with floods at a real coordinator, which found two holes.
- A head that was sent right behind another call was read ahead before its lines were counted, and 7,400 connections so held 1 GB. The server now reads ahead by one packet at most (`TestHeadThatIsSentAheadIsCountedToo`).
- In a flood with one connection from each of many addresses, a user with two had most, and lost one at once. Addresses with few connections now count alike, so the oldest of all goes, and an IPv6 /48 is one address (`TestFloodFromManyAddressesOustsNoBurstAtOnce`).

### S2: 32 invalid requests took over 5 GiB of a coordinator

The body was `{"seeds":[1,1,1,...]}`, of 1 MiB. Huma makes an error for each wrong value, and the limiter counted calls, not bytes.

A body's values are now counted before it is decoded, without allocating, and it gets 400 if it has more than any call could use. Bodies of over 32 KiB are also bounded together:
each tenant has room for one, all share room for 128 more, and four are decoded at a time, each of another tenant. A body is received before it takes its turn, so a slow sender holds none.

**Tests:** `TestBodyOfCountlessFaultsIsRefusedBeforeItIsDecoded` and `TestLargeBodiesAreBoundedTogetherAndEachTenantKeepsRoomForOne`. **Cost:** a large body is copied once more.

**Checked independently:** 900 unknown keys beside a megabyte of seeds get a short answer. No test had shown that calls really wait for that room, and `TestALargeBodyWaitsForRoomBeforeItIsRead` does now.

### S2: paused downloads filled a coordinator's memory

**How it showed.** Three tenants each opened 64 downloads, and stopped reading. The coordinator, which also holds the ledger, grew by 4.9 GiB.

**The cause.** Each download held three spans of 4 MiB for as long as its client took. Downloads were bounded for each tenant, but not in sum.

**The fix.** All of a coordinator's downloads keep their spans in one cache, and share a bound on the bytes that are on their way from the store (`archive.Share`). A download itself keeps only 256 KiB.
One that finds its span gone reads it again. We did not choose a bound on the number of downloads, since paused ones could then have kept all others out.

**Test.** `TestPausedReadersShareOneBoundAndGoOnWhereTheyWere`.

**The cost.** The bound is 256 MiB, which is up to four times that resident. One more copy of each byte. With more than about forty slow downloads at one coordinator, a span can be read up to sixteen times.

**Checked independently,** by review of eviction, seeks and failed reads, and by giving each download its own spans again, which fails the test.

### S7: credentials opened more than they were made for

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restart from a shell in which a tenant's token had been tried, that tenant was the operator for good | `up` stored whatever `FAIRSHARE_TOKEN` held | No node takes a tenant's token, and `up` checks before it stores a secret. It says so when the secret changes | `TestOnlyASecretOfItsOwnBecomesTheClusters` |
| A leaked link took all its tenant's turns, and its downloads went on after the token was replaced | A call was checked once, and links shared the token's limiter | Links have a limiter of their own. Every 2 s, an open download or upload is checked again, and cut if its token or link is recalled | `TestRecalledLinkEndsItsDownloadsAndNeverTakesItsTenantsTurns` |
| With `Accept: json`, answers were not counted against the tenant's rate | They were counted by their type, which that header chose | The header is ignored | `TestAnswersAreCountedWhateverTheCallerAccepts` |
| Whoever reached a node's port could test guesses of the secret offline | A server shows its certificate first, and that is derived from the secret | It shows a random one, unless the caller asks for a name that is derived from the secret too | `TestAStrangerGetsNothingAgainstWhichToTestGuesses` |

That name crosses the network in the clear, so an eavesdropper can still test guesses, as can whoever has the workers' token. Neither finds a random secret, and a coordinator warns of a short one.

Two parts had been mended before: workers have [a token of their own](33-no-tenant-can-hurt-another.md), and a link opens only the output that it names (`TestDownloadLinkOpensOneArchiveAndNothingElse`).

**Cost:** one read of the ledger every 2 s for each long download.

**Checked independently:** the first fix refused every secret that began with `fs_`, so a cluster with such a one could not be upgraded. Only the exact form of a tenant's token is refused now (`TestSecretMayBeginLikeATenantsToken`).

A short secret, and `headers` that went to any certificate, were mended in [56](56-secrets.md).

### api 2: three inputs got a 200, and did something else

| how it showed | fix | test |
|---|---|---|
| Renaming a crawl in the dashboard put back a delay that someone had raised since the dialog was opened, because it sent every field | It sends only what was changed | `TestChangeOfOneSettingUndoesNoOther` |
| A client that copied a crawl's settings sent the word `[redacted]` to the site in place of its password | That value gets 422 | `TestWhatOnlyLooksLikeASettingIsRefused` |
| A seed list with a spreadsheet's second column, or with bare carriage returns, became wrong seeds, since the URL standard drops those characters | Such a line gets 422 | the same |

**Cost:** none.

### tests 2: a head that was too long got plain text, and not a problem

**How it showed.** `TestSchemathesisFindsNoServerError` failed once the bound on a request's head had fallen to 16 KiB. It had drawn a URL of 49 KB, and the answer's type was one that the API does not document.
Under the old bound of 64 KiB, another draw could have done the same.

**The cause.** `net/http` refuses such a head by itself, with a fixed text, before any handler runs.

**The fix.** The API's connection puts a problem in the place of that text (`conn.Write` in `internal/coordinator/server/connections.go`). It never touches what a handler writes.

**Which test shows it.** `TestHeadThatIsTooLongGetsAProblemLikeAnyOther`.

**The cost** is none.

### tests 4: a burst of callers was taken for a flood of strangers

**How it showed.** After [S1](#s1-a-stranger-without-a-token-killed-a-coordinator), `TestContractOfBounds/each rate` failed in most runs. Thousands of its 7,000 callers, who all had a token, had their connections closed, where the API promises a turn or a 429.

**The cause.** A connection is a stranger's until its first call has been authenticated. Strangers had an eighth of the process's files, 2,500 there, which is fewer than the 4,096 calls that one tenant may have waiting.

**The fix.** The API's lobby for strangers may take three times as many, as far as the lobby for known callers has room. The two together use no more files than before.

**Which test shows it.** `TestABurstOfCallersIsNotTakenForAFlood`. The clause `each rate` also floods until the first refusal now, for up to a minute, since a slow machine could not fill the queue in 15 s.

**The cost.** Strangers can keep up to 12,288 connections at the API's port, and so three times the memory. A burst beyond that still loses its oldest connections.

### P3: a worker beside a coordinator advertised 127.0.0.1

Debian maps a machine's own name to 127.0.1.1. A worker took its address from the route to the first coordinator in `--join`, so no other machine could borrow from it, and a giant got half its share.

A worker or renderer now prefers any route that is not loopback. If there is none, and the coordinator is named, it listens on every interface and advertises that name, which other machines resolve for themselves.

Checked independently, `--join 127.0.0.1:7700` still left it on loopback. That names no machine, so the coordinator now says which address it advertises, before the node serves or takes a lease, and the node takes the way to that.
A cluster whose coordinator advertises loopback stays there, and so does a node whose `--listen` or `--advertise` says so.

**Tests:** `TestNodeBesideACoordinatorDoesNotAdvertiseLoopback` and `TestNodeThatJoinsLoopbackFollowsItsCoordinatorsAddress`. **Cost:** one new field between nodes.

### T2: a refused worker logged the wrong reason

**How it showed.** At f72ae09 `TestContractOfFormats` failed in one run of four. Two coordinators refused a worker's key, and its log said only that the third did not answer.

**The cause.** The worker tried the coordinators in turn, and every 10 s it logged whichever error had come last.

**The fix** came with the new layout. Each reason now has a reminder of its own (`complaints` in `internal/worker/session/client.go`), both while the worker
asks who the cluster is and while it asks for a lease. So one reason cannot hide another.

**Which test shows it.** `TestCoordinatorThatIsDownDoesNotHideARefusal`, and `TestContractOfFormats` from outside.

**The cost** is one more line in the log every 10 s, while both reasons hold.
