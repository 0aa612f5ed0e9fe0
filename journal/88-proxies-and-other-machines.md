# 88. Proxies, Amazon's habits, and other people's machines

fairshare had met only Ceph and loopback. A library behind a proxy could archive nothing, and with `HTTPS_PROXY` set its coordinators never elected a leader.

## A proxy
Four things assumed that we dial: the refusal of private addresses, the bound for an address, `WARC-IP-Address`, and the probe that tells our own outage from a site's.

| question | chosen | rejected |
|---|---|---|
| who looks names up | Both. The node does, for the refusal and for the gate, and refuses a name if *any* of its addresses is private, since the proxy chooses | Leaving it to the proxy. That needs no DNS, but gives up both rules |
| a tunnel by name or by address | By name, which is what proxies' rules go by | By address. It would stop a name that changes its answer between the two lookups, but only for https: a plain request must carry the name. So the proxy has to refuse inner networks itself in any case |
| plain http | To the proxy, with `Cache-Control: no-cache` | A tunnel to port 80, which would keep the site's exact bytes. Squid refuses that by default, and to try one first is a second way to get wrong |
| whose error page it is | The site's only if it shows `Via` or `Retry-After` and no proxy's signature. 407, 502 and 504 never are | Learning the proxy's page by asking it for a name that does not exist. Sites and proxies often run the same server |

The last rule costs something behind a proxy that hides `Via`: a site's own 403 or 500 over http is then a failure with a warning, and not a record.
etcd's transport has no setting for proxies. It asks Go's `ProxyFromEnvironment`, which reads the environment once, so a coordinator makes that one reading with `NO_PROXY=*`.
Listing the peers in `NO_PROXY` was simpler, but misses one that `--replaces` brings in later.

## SlowDown
A gateway that throttled lost its proof, so the next call needed four requests in a row to succeed. With 30% refused, a crawl's count stood still for 42 s of 45.
Now a throttled request keeps the proof, and is repeated up to four times with growing pauses, but only at a gateway that has served something in the last ten seconds.
That condition is what keeps a store that refuses everything from getting five times the load (`TestAFailingStoreIsNotStormed`).

Against a mock that answers after 100 ms, one crawl's count then stood still for at most 1.5 s with 10% refused, and 2.0 s with 30%, in one run. Its archive was whole.

Half of all requests read the claim after an upload, in case a proxy had turned to another store. With Amazon's own endpoints over TLS there is no such proxy, so that read is left out there.
For other stores it stays. None of this has met the real Amazon.

The store's tests pass on MinIO 2025-01-20 as they stand, with and without a prefix: `FAIRSHARE_TEST_LONG=1 scripts/minio.sh go test ./internal/store`.
Roles are tested against a mock only. An instance's role must be asked for in the URL, since elsewhere its address may lead to anyone.

## Machines
A worker's defaults were those of one core, and the unit confined it to one, while the guide advised one large worker. They now follow the cores and the memory that the node may use.
With `GOMAXPROCS=1`, as under `up`, they are what they were. NFS is refused unless it looks every name up, since the fence between two sets of coordinators is a file that appears.
That comes from nfs(5): no NFS server was run, and neither was Ubuntu or a container. The renderer's diagnosis is tested on made-up files of `/proc`.

## Checked independently
Real clusters crawled http and https sites through Debian's Squid and tinyproxy, with a password, sites that were down, private names, webhooks, and a proxy that was killed.
`lab run faults --set 'cluster.flags=[--proxy,URL]'` passed once behind tinyproxy. The store's changes were only read. Four defects were found:

| defect | outcome |
|---|---|
| Tinyproxy passes a connection's second request on to a site that has kept its end open, with the proxy's password. Otherwise it hangs up without notice, which cost a try | Mended: one plain request on a connection, for webhooks too. To trust `Connection: keep-alive` would leave the choice to a header that a site might get through |
| Squid refuses a tunnel to port 80 before it looks at the password. The probe took that for a way to the web, so with a wrong password four crawls of four gave their hosts up | Mended: the probe then asks for port 443, and heeds only a 407. All four wait, and end whole |
| For the same reason, two crawls of four gave up when Squid had lost its own way out. None did without a proxy | Open. A 503 for port 443 may only mean that the site has no https |
| A proxy turns a site's reset into an ordinary close, so half of a body without a length was saved as whole. Only Squid over plain http shows the cut | Open. Over https the missing `close_notify` would tell, but sound sites omit it too |
