# Attacking the API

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

## What remains
- Strangers have no rate limit, and can use up the API's connections. Limiting by address belongs in a proxy: behind one, we
  would see a single address.
- A tenant's calls are bounded, but not the reads from the store that they cause. A list of 1,000 retired crawls is 1,000 reads.
- A tenant has no quota of storage.
- One secret is both the nodes' key and the operator's token, so Prometheus and every worker hold it, and a node's certificate lets
  anyone test guesses offline. Coordinators warn of a short one.
