# Journal

There is one file for each key decision. It gives the problem and how we knew of it, the options with their numbers, the choice and its price, what failed, and what we guessed wrong.
Later fixes are added to the file of their decision. [docs/architecture.md](../docs/architecture.md) says how things are now, and the reports of checks are in [lab/reports](../lab/reports/README.md).

If you read only five, read [1](01-one-pack-one-commit.md) for how a page is saved exactly once, [7](07-leases.md) for why a dead worker's crawls move and a healthy one's do not,
[9](09-slot-time.md) for what a fair share is, [22](22-how-we-test.md) for why the results can be believed, and [28](28-a-lab-web-like-the-real-one.md) for how they still misled us.

| | the decision |
|---|---|
| 1 | [One pack and one commit for each worker](01-one-pack-one-commit.md) |
| 2 | [Pages are stored in packs first, and sealed into WARC files later](02-packs-and-sealing.md) |
| 3 | [Garbage is found by generation, and ended crawls leave the ledger](03-garbage-and-retention.md) |
| 4 | [A folder or S3, tested against Ceph](04-the-object-store.md) |
| 5 | [The ledger is etcd, inside the coordinators](05-etcd-as-the-ledger.md) |
| 6 | [A coordinator never votes from a disk that might be old](06-the-disk-guard.md) |
| 7 | [Leases are plain keys, which the leader expires](07-leases.md) |
| 8 | [The answer to a cancel waits for the worker, and late requests cannot undo newer ones](08-cancel-suspend-and-patch.md) |
| 9 | [Crawls share slot-time, and the leader divides it across workers](09-slot-time.md) |
| 10 | [The strict cap on slots, and all that it took to live with it](10-the-strict-cap-on-slots.md) |
| 11 | [One gate on the leader keeps all crawls polite together](11-politeness-across-crawls.md) |
| 12 | [Whose turn it is at a shared host](12-turns-at-a-shared-host.md) |
| 13 | [Hostile sites may slow only their own crawl](13-hostile-sites.md) |
| 14 | [Finding a crawl that kills workers, and no other](14-crawls-that-kill-workers.md) |
| 15 | [A frontier of sorted runs in the store, not Pebble](15-the-frontier.md) |
| 16 | [A giant has one holder, which lends its work, and is not split by host](16-lending-against-splitting.md) |
| 17 | [The cost of a page](17-the-cost-of-a-page.md) |
| 18 | [A lost rack, a thousand workers, and fifty thousand pages a second](18-scale.md) |
| 19 | [An HTTP client of our own, which keeps the bytes as they came](19-the-http-client.md) |
| 20 | [Indexes and figures are made by coordinators, on demand](20-exports-and-monitoring.md) |
| 21 | [One secret between nodes, and bounds on what a tenant's calls can cost](21-security-and-versions.md) |
| 22 | [Judging from outside, and faults on a simulated clock](22-how-we-test.md) |
| 23 | [Hosts in trouble](23-hosts-in-trouble.md) |
| 24 | [The store witnesses the ledger](24-the-store-witnesses-the-ledger.md) |
| 25 | [One health report from each worker, and one rule at the leader](25-one-health-report.md) |
| 26 | [A crawl says what it is missing, and a download ends when its site stalls](26-warnings-and-long-downloads.md) |
| 27 | [Folders that show the system, and one owner for each piece of state](27-the-layout.md) |
| 28 | [A lab web like the real one](28-a-lab-web-like-the-real-one.md) |
| 29 | [Hosts that many sites embed](29-hosts-that-many-sites-embed.md) |
| 30 | [One fair queue at a host, and a bound for each address](30-turns-and-addresses.md) |
| 31 | [Slots bound a worker's mean, and each crawl has a bucket and a lag](31-slots-as-a-mean.md) |
| 32 | [A record is indexed as it is captured, and sealed files are merged into volumes](32-index-at-capture.md) |
| 33 | [No tenant can hurt another](33-no-tenant-can-hurt-another.md) |
| 34 | [Millions of seeds, and limits for each host](34-millions-of-seeds.md) |
| 35 | [What a crawl fetches](35-what-a-crawl-fetches.md) |
| 36 | [A browser without a network](36-a-browser-without-a-network.md) |
| 37 | [Which pages are rendered, and who remembers them](37-which-pages-are-rendered.md) |
| 38 | [Stalls through faults that leave a quorum](38-stalls-through-faults.md) |
| 39 | [Revisits and retries look into the earlier crawl's index](39-revisits-and-retries.md) |
| 40 | [Schedules and webhooks live in the ledger](40-schedules-and-webhooks.md) |
| 41 | [Seeing an archive, and shipping the program](41-a-librarys-week.md) |
| 42 | [A cluster that is short of CPU begins less](42-short-of-cpu.md) |
| 43 | [The cost of a polite page](43-the-cost-of-a-polite-page.md) |
| 44 | [What the fixes cost](44-what-the-fixes-cost.md) |
| 45 | [The frontier's unit is a request](45-the-unit-is-a-request.md) |
| 46 | [A URL counts by its best way](46-the-best-way.md) |
| 47 | [A HEAD as the control](47-a-head-as-the-control.md) |
| 48 | [A ledger without etcd was built, and lost](48-a-ledger-without-etcd.md) |
| 49 | [The ledger's copy has room of its own, and convening is short](49-room-for-the-ledger.md) |
| 50 | [Traps end by what their pages hold](50-a-measure-of-new-content.md) |
| 51 | [Other names of a page, actions, and where a site ends](51-other-names-and-actions.md) |
| 52 | [One tree of accounts for a worker's memory](52-one-tree-of-accounts.md) |
| 53 | [What other crawls did must not change what a crawl finds](53-what-others-did-changes-nothing.md) |
| 54 | [A URL is archived as a visitor from its seed gets it](54-cookies-and-redirects.md) |
| 55 | [Links that are only written out, and responses without an end](55-links-that-are-only-written-out.md) |
| 56 | [Secrets are encrypted, and go only to those who prove their name](56-secrets.md) |
| 57 | [A retry owns the pages before it, and nothing that is sent twice acts twice](57-retries-and-second-clicks.md) |
| 58 | [Damage is never silent](58-damage-is-never-silent.md) |
| 59 | [No restart or restore stops a live holder](59-holders-outlast-restarts.md) |
| 60 | [One reader of seeds](60-one-reader-of-seeds.md) |
| 61 | [What we assumed of S3, DNS and the viewers](61-others-assumptions.md) |
| 62 | [New variations of ordinary sites](62-new-variations.md) |
| 63 | [The changed tests, checked](63-changed-tests-checked.md) |
| 64 | [The cost of a link](64-the-cost-of-a-link.md) |
| 65 | [Short rests](65-short-rests.md) |
| 66 | [A connection for each site](66-connections-for-sites.md) |
| 67 | [The gate remembers a minute](67-a-minute-of-memory.md) |
| 68 | [Midnight: 30,000 crawls in 30 s](68-midnight.md) |
| 69 | [One fair queue for hosts and addresses, and a page's head start](69-one-fair-queue.md) |
| 70 | [What one tenant can do to another at a host](70-neighbours-at-a-host.md) |
| 71 | [Most coordinators convene, with the store in the others' place](71-most-coordinators-convene.md) |
| 72 | [A lease of 1.5 s, kept by beats](72-the-short-lease.md) |
| 73 | [Three verdicts that came late, or never](73-three-late-verdicts.md) |
| 74 | [A standby, and the front of the queue](74-a-standby-and-a-front.md) |
| 75 | [A crawl fetches on while it changes workers](75-a-crawl-that-changes-workers.md) |
| 77 | [Stalls are repaid within the window](77-repaying-stalls.md) |
| 78 | [CPU is divided like slots](78-cpu-as-slots.md) |
| 79 | [Five more bounds on what one can do to all](79-five-more-bounds.md) |
| 80 | [The seen-set at ten billion URLs](80-the-seen-set-at-ten-billion.md) |
| 81 | [Merges and checkpoints of billions](81-merges-and-checkpoints-of-billions.md) |
| 82 | [Hosts that cannot be fetched leave memory](82-postponed-hosts.md) |
| 83 | [Budgets for registered domains, and 50 million seeds](83-budgets-for-domains.md) |
| 85 | [The catalog in segments](85-the-catalog-in-segments.md) |
| 86 | [Any run can be deleted](86-any-run-can-be-deleted.md) |
| 87 | [Commits name their objects](87-commits-name-their-objects.md) |
| 88 | [Proxies, Amazon's habits, and other people's machines](88-proxies-and-other-machines.md) |
| 89 | [No work twice on a real URL](89-no-work-twice.md) |
| 90 | [The short rests, checked independently](90-politeness-checked.md) |
| 91 | [Requests as scripts make them](91-requests-as-scripts-make-them.md) |
| 92 | [Pages get stand-ins for a session's secrets](92-stand-ins-for-a-session.md) |
| 94 | [Click everything, and fetch only what proves to be content](94-clicks-without-a-network.md) |
| 95 | [A warm window, frames on demand, and a cgroup for each jail](95-a-warm-window.md) |
| 97 | [An answer that is not the page is asked for again](97-second-requests.md) |
| 98 | [Whole films, and HTTP/2 only where it is needed](98-films-and-http2.md) |
| 99 | [We still ask only for gzip](99-brotli-and-zstd.md) |
| 100 | [Fast crawls and large files are sealed where they lie](100-sealed-where-it-lies.md) |
| 101 | [The CPU of a real URL](101-the-cpu-of-a-real-url.md) |
| 102 | [Fewer uploads on a large worker](102-fewer-uploads.md) |
| 103 | [Equal payloads within a crawl are still stored twice](103-equal-payloads.md) |
| 104 | [A collection's index](104-a-collections-index.md) |
| 105 | [The text of pages](105-the-text-of-pages.md) |
| 106 | [Small downloads waited for polls](106-small-downloads.md) |
| 107 | [Only what is new](107-only-what-is-new.md) |
| 108 | [Deleting and pruning runs](108-deleting-and-pruning-runs.md) |
| 109 | [Runs give way, schedules change, and events wait in the store](109-runs-give-way.md) |
| 110 | [Links to cite](110-links-to-cite.md) |
| 111 | [What readers may cost](111-what-readers-cost.md) |
| 112 | [Tokens and roles](112-tokens-and-roles.md) |
| 113 | [The dashboard in its users' words](113-the-dashboard-in-its-users-words.md) |
| 114 | [The design target, again](114-the-design-target-again.md) |
| 115 | [A late copy, and a new holder's quick probes](115-a-late-copy-and-quick-probes.md) |

## Bugs
Each file says how a bug showed, what caused it, how it was mended, which test shows it, and what the fix cost. What remains of some is in the [known issues](../docs/known-issues.md).
L means lost data, W a wrong answer, H a hang or a crash, S harm by a stranger or a tenant, P another broken promise, and T a test that failed by chance.
Those were known at f72ae09. The rest were found while they were mended, and are numbered by area. [What the fixes cost](44-what-the-fixes-cost.md) sums them up.

| | the bug |
|---|---|
| L1 | [Most coordinators returned on old disks, and saved pages were destroyed](bug-L1-old-disks.md) |
| L2 | [Passing trouble at a site cost tiny crawls their last pages](bug-L2-wait-for-a-control.md) |
| L3 | [Whatever answered as the store was believed](bug-L3-whatever-answers-as-the-store.md) |
| L4 | [One wrong bit on one coordinator's disk was copied over the good ones](bug-L4-one-bad-disk.md) |
| L5 | [WASAPI's lists silently left files out](bug-L5-lists-that-left-files-out.md) |
| L6 | [One damaged page put all the sound ones out of reach](bug-L6-damage-costs-only-what-is-damaged.md) |
| L7 | [One redirect paused a crawl as damaged, for good](bug-L7-a-redirect-made-a-crawl-unloadable.md) |
| L8 | [The command line destroyed or corrupted the user's files](bug-L8-the-users-files.md) |
| L9 | [An empty pattern failed a crawl's whole queue](bug-L9-empty-pattern.md) |
| L10 | [Nothing noticed a change in the frontier's encodings, or fields that an older node drops](bug-L10-unnoticed-changes-of-format.md) |
| W1 | [A response was archived under another URL, in another tenant's crawl](bug-W1-a-response-in-another-crawl.md) |
| W2 | [Dead connections cost pages, broken chunks got one try, and long downloads were cut](bug-W2-dead-connections-and-broken-bodies.md) |
| W3 | [Half an answer from DNS was remembered, for every crawl](bug-W3-half-an-answer-from-dns.md) |
| W4 | [Seeds that redirect stopped widening the scope](bug-W4-redirected-seeds.md) |
| W5 | [A robots.txt that broke off allowed what it forbade](bug-W5-robots-cut-short.md) |
| W6 | [Links of legal pages were lost, and some certificates were refused](bug-W6-lost-links-and-refused-certificates.md) |
| W7 | [A PATCH to ignore robots.txt was answered, but not obeyed](bug-W7-ignoring-robots.md) |
| W8 | [A key made a second crawl, a late order undid a newer one, and a deleted crawl came back](bug-W8-keys-and-late-orders.md) |
| W9 | [Behind a 301, the command line reported changes that it had not made](bug-W9-redirected-changes.md) |
| W10 | [The order in which URLs were found decided what was archived](bug-W10-order-of-finding.md) |
| W11 | [`discovered` stayed short in a cancelled crawl](bug-W11-discovered-after-a-cancel.md) |
| W11 | [Forged activity, a report's version that changed, and smaller wrong answers](bug-W11-reports-and-activity.md) |
| W11 | [jwarc rejects truncated chunked records, and warcio faults chunked digests](bug-adm-21-validators.md) |
| H1 | [Small crawls never finished when their sites embedded the same few hosts](bug-H1-third-parties.md) |
| H2 | [A transaction that was too large was repeated for ever](bug-H2-transactions-too-large.md) |
| H3 | [Ordinary crawls took a worker beyond its memory](bug-H3-memory-in-bytes.md) |
| H3 | [Half an hour of ordinary crawling took a worker beyond its memory](bug-H3-unsealed-spans.md) |
| H3 | [The URLs that pages remember between rounds were in no budget](bug-H3-missed-urls.md) |
| H4 | [A site killed a worker with its certificates, or with a page of 16 KB](bug-H4-sites-that-fill-a-worker.md) |
| H5 | [Sealing began again for ever on a store whose reads are uneven](bug-H5-sealing-began-again-for-ever.md) |
| H6 | [A leader stayed leader although it could not do its job](bug-H6-leader-that-cannot-lead.md) |
| H7 | [A crawl stood still after a delay was changed](bug-H7-stalls-after-a-change-of-delay.md) |
| H8 | [A ledger that was full once never took a write again](bug-H8-full-ledger.md) |
| H8 | [Sealed files piled up in the ledger, and WASAPI read every crawl](bug-H8-wasapi-and-sealed-files.md) |
| H9 | [Hosts that waited for a redirected robots.txt stopped a wide crawl everywhere](bug-H9-parked-hosts.md) |
| H10 | [Garbage collection could stop on a busy store](bug-H10-collection-fell-behind.md) |
| H11 | [A coordinator exited when its disk was full](bug-H11-a-full-disk.md) |
| H11 | [A worker whose clock is far off stalled its crawls on S3](bug-H11-clock-and-new-bucket.md) |
| H11 | [A worker whose reads were garbled kept its crawls, or paused them](bug-H11-garbled-reads.md) |
| H11 | [A sealed file that landed after its crawl had retired stayed for good](bug-H11-late-upload-stayed.md) |
| H11 | [A page larger than the free disk was fetched again without end](bug-H11-page-larger-than-the-disk.md) |
| H11 | [A worker whose uploads only trickled was never barred](bug-H11-uploads-that-trickle.md) |
| H11 | [A webhook that always refused one event got no later ones](bug-H11-webhooks.md) |
| S1 | [A stranger without a token killed a coordinator](bug-S1-strangers-connections.md) |
| S2 | [32 invalid requests took over 5 GiB of a coordinator](bug-S2-bodies.md) |
| S2 | [Renaming one crawl filled every coordinator's memory](bug-S2-ledger-bloat.md) |
| S2 | [A list of ended crawls loaded all their seeds](bug-S2-lists.md) |
| S2 | [Paused downloads filled a coordinator's memory](bug-S2-paused-downloads.md) |
| S2 | [Deleted crawls stayed in the memory of workers and the leader for a day](bug-S2-rests-of-ended-crawls.md) |
| S3 | [Requests that hang kept every slot](bug-S3-hung-slots.md) |
| S3 | [Two large downloads stopped other tenants' crawls on the worker](bug-S3-large-downloads.md) |
| S4 | [A tenant that edited its own crawls stopped others' commits](bug-S4-edits-starve-commits.md) |
| S5 | [Attacks by one tenant with default settings](bug-S5-one-tenant.md) |
| S5 | [A giant whose sites stall keeps polite crawls waiting](bug-S5-a-giant-whose-sites-stall.md) |
| S6 | [A costly site halved its neighbours' slot-time](bug-S6-a-costly-site.md) |
| S6 | [Slow patterns, or a stream of one-page crawls, took a host from other tenants](bug-S6-patterns-and-newcomers-at-a-host.md) |
| S6 | [Exclusion previews took a worker's CPU from other tenants](bug-S6-previews.md) |
| S7 | [Credentials opened more than they were made for](bug-S7-credentials.md) |
| S7 | [Every local user could read a folder store](bug-S7-local-users-read-the-store.md) |
| P1 | [Shares under 90% at shared hosts, and for a giant whose holder is cut off](bug-P1-shares.md) |
| P2 | [New crawls started late after a restart, and on workers that could not reach the leader](bug-P2-late-starts.md) |
| P3 | [A worker beside a coordinator advertised 127.0.0.1](bug-P3-worker-on-loopback.md) |
| P4 | [Politeness was escaped by a final dot, and after a lost lease](bug-P4-final-dot-and-lost-rests.md) |
| P5 | [A cancelled crawl fetched for 2.3 s, and a body had to arrive within 5 s](bug-P5-cancel-and-slow-body.md) |
| P6 | [Tests and workloads passed while a promise broke](bug-P6-lenient-bars.md) |
| T1 | [The dashboard's tests read Chromium's empty file](bug-T1-empty-download.md) |
| T2 | [A refused worker logged the wrong reason](bug-T2-a-refused-worker-says-why.md) |
| T3 | [Tests that failed by chance](bug-T3-tests-that-a-stall-fails.md) |
| api 1 | [Of two exclusions that were added at once, one was lost](bug-api-1-lost-exclusions.md) |
| api 2 | [Three inputs got a 200, and did something else](bug-api-2-silent-misreadings.md) |
| api 3 | [After a lost answer, the dashboard dropped an edit to a schedule](bug-api-3-edited-schedule.md) |
| api 4 | [A download that a deletion overtook reported damage](bug-api-4-a-download-and-a-deletion.md) |
| e2e 1 | [A crawl could lose its place at a shared host just after it had read robots.txt](bug-e2e-1-a-place-lost-after-robots.md) |
| e2e 2 | [A crawl's new loan evicted a download of its old one](bug-e2e-2-a-crawl-evicted-itself.md) |
| e2e 3 | [Two tests of real clusters depended on being on time](bug-e2e-3-a-late-death-and-a-late-look.md) |
| e2e 4 | [A planted bug did not act if the crawls started late](bug-e2e-4-a-planted-bug-that-did-not-act.md) |
| gate 1 | [Four ways to stall a crawl, a host or the gate](bug-gate-1-stalls-found-by-reading.md) |
| ledger 1 | [A deposed leader's disk won over the store's last object](bug-ledger-1-deposed-disk.md) |
| ledger 2 | [A crawl's events could be delivered in the wrong order](bug-ledger-2-order-of-events.md) |
| ledger 3 | [A report that accused one crawl twice was repeated for ever](bug-ledger-3-accused-twice.md) |
| ledger 4 | [A retry crawled its site again if the store was away for a moment](bug-ledger-4-retry-in-an-outage.md) |
| ledger 5 | [A ledger whose writes all took over half a second acknowledged no renewal](bug-ledger-5-slow-writes.md) |
| ledger 6 | [More crawls were shown as running than max_running allows](bug-ledger-6-too-many-shown-running.md) |
| ledger 7 | [A read showed a change that old disks then undid](bug-ledger-7-a-read-showed-too-much.md) |
| ledger 8 | [A running coordinator exited while a wrong store answered](bug-ledger-8-exit-on-a-wrong-store.md) |
| ledger 9 | [Coordinators that had been replaced served on while they were idle](bug-ledger-9-an-idle-set-served-on.md) |
| ledger 10 | [A sound disk counted as empty if it could not be read just then](bug-ledger-10-short-of-files.md) |
| ledger 11 | [A finished crawl was shown as running again](bug-ledger-11-finished-then-running.md) |
| ledger 12 | [Coordinators could not convene while the store lost some answers](bug-ledger-12-convening-started-over.md) |
| ledger 13 | [A restarted coordinator's list lacked crawls that were shown as running](bug-ledger-13-a-restarted-coordinators-list.md) |
| real 1 | [Tests named a port that they had let go](bug-real-1-ports-that-were-let-go.md) |
| real 2 | [The operator was told that an instruction had failed, when it was in force](bug-real-2-a-slow-answer-to-an-instruction.md) |
| real 3 | [Six more ways in which tests failed by chance](bug-real-3-tests-that-failed-by-chance.md) |
| real 4 | [A test's page cancelled its own request](bug-real-4-a-page-that-cancels-its-own-request.md) |
| real 5 | [An event was still being handled after its render had ended](bug-real-5-an-event-after-its-render.md) |
| real 6 | [The dashboard excluded a pattern that had not been entered](bug-real-6-typing-on-in-the-dashboard.md) |
| review 1 | [A retry of a large crawl that had just ended saved its pages again](bug-review-1-retry-before-sealing.md) |
| review 2 | [A retry followed its scripts' links to old pages if one lookup failed](bug-review-2-rendered-links-of-a-retry.md) |
| review 3 | [The warning of damage named no object](bug-review-3-damage-without-a-name.md) |
| review 4 | [Pages that lay in a gap stopped their crawl's rendering](bug-review-4-a-page-in-a-gap-stopped-rendering.md) |
| review 5 | [A lookup missed URLs behind 1,000 others with the same key](bug-review-5-many-urls-with-one-key.md) |
| review 6 | [A retry skipped links to pages that no crawl had saved](bug-review-6-a-retry-of-a-retry-that-was-cut-short.md) |
| review 7 | [WASAPI left out old crawls if it was asked for files before a time](bug-review-7-wasapi-before-a-time.md) |
| review 8 | [A short file of seeds lost its routes](bug-review-8-routes-in-a-file-of-seeds.md) |
| review 9 | [A header that was given twice lost its first value](bug-review-9-a-header-given-twice.md) |
| review 10 | [A list with a wrong cursor left out old crawls](bug-review-10-a-cursor-that-no-page-gave.md) |
| review 11 | [An ended crawl showed settings that it never had](bug-review-11-settings-of-an-ended-crawl.md) |
| review 20 | [Cookies that browsers keep were dropped](bug-review-20-cookies-that-browsers-keep.md) |
| review 21 | [Some lazy images were not fetched](bug-review-21-lazy-images.md) |
| review 30 | [A crawl went on beyond `max_bytes` if many of its URLs failed](bug-review-30-failures-and-max-bytes.md) |
| review 31 | [A route that a seed named was not always rendered](bug-review-31-routes-of-seeds.md) |
| review 32 | [A seed that is added to a crawl loses its route](bug-review-32-routes-of-added-seeds.md) |
| review 33 | [One failing page can stop the renders of a crawl with many seeds](bug-review-33-a-failed-call-keeps-its-room.md) |
| store 1 | [A revisit could name an original that was already lost](bug-store-1-revisits-of-lost-originals.md) |
| store 2 | [A backup could miss a file that the store had not witnessed](bug-store-2-files-that-appeared-too-late.md) |
| store 3 | [Two ways in which an export never came](bug-store-3-exports-that-never-came.md) |
| store 4 | [A writer failed if it lost the race to make the bucket](bug-store-4-the-race-for-a-new-bucket.md) |
| store 5 | [Upkeep had to learn twice that a store is uneven](bug-store-5-an-uneven-store-was-learnt-twice.md) |
| tests 1 | [A seal went on calling the store after a read had failed](bug-tests-1-a-seal-reads-on.md) |
| tests 2 | [A head that was too long got plain text, and not a problem](bug-tests-2-a-plain-431.md) |
| tests 3 | [A process with a ledger ended with status 1 if it started a child at the wrong moment](bug-tests-3-a-child-holds-the-log.md) |
| tests 4 | [A burst of callers was taken for a flood of strangers](bug-tests-4-a-burst-of-callers.md) |
| tests 5 | [A browser that was slow to start was charged for the whole machine](bug-tests-5-a-browser-charged-for-the-machine.md) |
| tests 6 | [A late request counted for the next page, and a page's clock ran away](bug-tests-6-two-races-of-a-render.md) |
| tests 7 | [A healthy coordinator said 503, an index outlived its crawl, and a repeated key was refused](bug-tests-7-what-repeated-runs-found.md) |
| tests 20 | [The README's tests ran out of time on two cores](bug-tests-20-ten-minutes-on-two-cores.md) |
| tests 30 | [Fault tests that had become looser, and a copy that could be lost](bug-tests-30-fault-tests-that-had-become-looser.md) |
| web 1 | [A host such as `my-blog-.example.org` was said not to exist](bug-web-1-hyphens-in-names.md) |
| web 2 | [The fix of W6 weakened the connections that verify their peer](bug-web-2-weak-certificates.md) |
| worker 1 | [A crawl that had left a worker without a route still rested its hosts](bug-worker-1-rest-from-a-blind-worker.md) |
| worker 2 | [A crawl stood still among 100,000 dead hosts](bug-worker-2-many-dead-hosts.md) |

## Repeating a measurement
In commands, `lab` is `go run ./lab/cmd/lab`. A command belongs to the code of its time. Those in files 1 to 22 run at f72ae09 unless they name another commit; packages have since
[moved into folders](27-the-layout.md), and some workloads have gone.

"The design" is the plan that we began with. It rested on four *spikes*, which are throwaway programs that we keep in the history:
`git show 4718f21:spikes/ledger/RESULTS.md`, and likewise `frontier`, `objectstore` and `peers`.
Files 23 to 39 began with five more, which tried the system at f72ae09 on a web more like the real one: `git show eb2ae6c:spikes/faults/RESULTS.md`,
and likewise `review`, `shared-hosts`, `slicer` and `rendering`. `git checkout eb2ae6c -- spikes` brings back their code and patches.
