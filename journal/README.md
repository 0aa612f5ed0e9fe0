# Journal

There is one file for each key decision, numbered in the order of time. It gives the problem, the options with their numbers, the choice and its price, what failed, and what we guessed wrong.
A later decision may replace an earlier one: [the architecture](../docs/architecture.md) says how things are now.

If you read only five, read [1](01-one-pack-one-commit.md) for how a page is saved exactly once, [7](07-leases.md) for why a dead worker's crawls move and a healthy one's do not,
[9](09-slot-time.md) for what a fair share is, [22](22-how-we-test.md) for why the results can be believed, and [28](28-a-lab-web-like-the-real-one.md) for how they still misled us.

| | Saving pages |
|---|---|
| 1 | [One pack and one commit for each worker](01-one-pack-one-commit.md) |
| 2 | [Pages are stored in packs first, and sealed into WARC files later](02-packs-and-sealing.md) |
| 3 | [Garbage is found by generation, and ended crawls leave the ledger](03-garbage-and-retention.md) |
| 4 | [A folder or S3, tested against Ceph](04-the-object-store.md) |
| 132 | [One door for changes](132-one-door-for-changes.md) |
| 58 | [Damage is never silent](58-damage-is-never-silent.md) |
| 61 | [What we assumed of S3, DNS and the viewers](61-others-assumptions.md) |
| 87 | [Commits name their objects](87-commits-name-their-objects.md) |
| 100 | [Fast crawls and large files are sealed where they lie](100-sealed-where-it-lies.md) |
| 102 | [Fewer uploads on a large worker](102-fewer-uploads.md) |
| 103 | [Equal payloads within a crawl are still stored twice](103-equal-payloads.md) |
| 485 | [Spans follow the bytes, and not the borrowers](485-spans-follow-the-bytes.md) |
| 486 | [Sealing without rounds](486-sealing-without-rounds.md) |
| 487 | [The mail of 25,000 pages a second](487-the-mail-of-a-giant.md) |

| | The ledger and leases |
|---|---|
| 5 | [The ledger is etcd, inside the coordinators](05-etcd-as-the-ledger.md) |
| 6 | [A coordinator never votes from a disk that might be old](06-the-disk-guard.md) |
| 7 | [Leases are plain keys, which the leader expires](07-leases.md) |
| 8 | [The answer to a cancel waits for the worker, and late requests cannot undo newer ones](08-cancel-suspend-and-patch.md) |
| 24 | [The store witnesses the ledger](24-the-store-witnesses-the-ledger.md) |
| 25 | [One health report from each worker, and one rule at the leader](25-one-health-report.md) |
| 38 | [Stalls through faults that leave a quorum](38-stalls-through-faults.md) |
| 48 | [A ledger without etcd was built, and lost](48-a-ledger-without-etcd.md) |
| 49 | [The ledger's copy has room of its own, and convening is short](49-room-for-the-ledger.md) |
| 59 | [No restart or restore stops a live holder](59-holders-outlast-restarts.md) |
| 71 | [Most coordinators convene, with the store in the others' place](71-most-coordinators-convene.md) |
| 72 | [A lease of 1.5 s, kept by beats](72-the-short-lease.md) |
| 73 | [Three verdicts that came late, or never](73-three-late-verdicts.md) |
| 74 | [A standby, and the front of the queue](74-a-standby-and-a-front.md) |
| 75 | [A crawl fetches on while it changes workers](75-a-crawl-that-changes-workers.md) |
| 85 | [The catalog in segments](85-the-catalog-in-segments.md) |

| | Fair shares |
|---|---|
| 9 | [Crawls share slot-time, and the leader divides it across workers](09-slot-time.md) |
| 10 | [The strict cap on slots, and all that it took to live with it](10-the-strict-cap-on-slots.md) |
| 31 | [Slots bound a worker's mean, and each crawl has a bucket and a lag](31-slots-as-a-mean.md) |
| 42 | [A cluster that is short of CPU begins less](42-short-of-cpu.md) |
| 77 | [Stalls are repaid within the window](77-repaying-stalls.md) |
| 78 | [CPU is divided like slots](78-cpu-as-slots.md) |
| 306 | [A node that is slow is not gone](306-slow-is-not-gone.md) |
| 140 | [Crawls that cannot be repaid go first](140-crawls-that-cannot-be-repaid.md) |

| | Politeness |
|---|---|
| 11 | [One gate on the leader keeps all crawls polite together](11-politeness-across-crawls.md) |
| 12 | [Whose turn it is at a shared host](12-turns-at-a-shared-host.md) |
| 29 | [Hosts that many sites embed](29-hosts-that-many-sites-embed.md) |
| 30 | [One fair queue at a host, and a bound for each address](30-turns-and-addresses.md) |
| 65 | [Short rests](65-short-rests.md) |
| 66 | [A connection for each site](66-connections-for-sites.md) |
| 67 | [The gate remembers a minute](67-a-minute-of-memory.md) |
| 69 | [One fair queue for hosts and addresses, and a page's head start](69-one-fair-queue.md) |
| 70 | [What one tenant can do to another at a host](70-neighbours-at-a-host.md) |

| | Isolation and security |
|---|---|
| 13 | [Hostile sites may slow only their own crawl](13-hostile-sites.md) |
| 14 | [Finding a crawl that kills workers, and no other](14-crawls-that-kill-workers.md) |
| 21 | [One secret between nodes, and bounds on what a tenant's calls can cost](21-security-and-versions.md) |
| 33 | [No tenant can hurt another](33-no-tenant-can-hurt-another.md) |
| 289 | [What one tenant takes](289-what-one-tenant-takes.md) |
| 52 | [One tree of accounts for a worker's memory](52-one-tree-of-accounts.md) |
| 53 | [What other crawls did must not change what a crawl finds](53-what-others-did-changes-nothing.md) |
| 56 | [Secrets are encrypted, and go only to those who prove their name](56-secrets.md) |
| 79 | [Five more bounds on what one can do to all](79-five-more-bounds.md) |
| 111 | [What readers may cost](111-what-readers-cost.md) |
| 112 | [Tokens and roles](112-tokens-and-roles.md) |

| | The frontier and giants |
|---|---|
| 15 | [A frontier of sorted runs in the store, not Pebble](15-the-frontier.md) |
| 16 | [A giant has one holder, which lends its work, and is not split by host](16-lending-against-splitting.md) |
| 34 | [Millions of seeds, and limits for each host](34-millions-of-seeds.md) |
| 45 | [The frontier's unit is a request](45-the-unit-is-a-request.md) |
| 46 | [A URL counts by its best way](46-the-best-way.md) |
| 80 | [The seen-set at ten billion URLs](80-the-seen-set-at-ten-billion.md) |
| 81 | [Merges and checkpoints of billions](81-merges-and-checkpoints-of-billions.md) |
| 82 | [Hosts that cannot be fetched leave memory](82-postponed-hosts.md) |
| 83 | [Budgets for registered domains, and 50 million seeds](83-budgets-for-domains.md) |

| | Fetching, and sites in trouble |
|---|---|
| 19 | [An HTTP client of our own, which keeps the bytes as they came](19-the-http-client.md) |
| 23 | [Hosts in trouble](23-hosts-in-trouble.md) |
| 280 | [A broken page, or one that is down](280-a-broken-page-or-one-that-is-down.md) |
| 26 | [A crawl says what it is missing, and a download ends when its site stalls](26-warnings-and-long-downloads.md) |
| 47 | [A HEAD as the control](47-a-head-as-the-control.md) |
| 54 | [A URL is archived as a visitor from its seed gets it](54-cookies-and-redirects.md) |
| 88 | [Proxies, Amazon's habits, and other people's machines](88-proxies-and-other-machines.md) |
| 119 | [Fixity, and a second copy](119-fixity-and-a-replica.md) |
| 97 | [An answer that is not the page is asked for again](97-second-requests.md) |
| 98 | [Whole films, and HTTP/2 only where it is needed](98-films-and-http2.md) |
| 99 | [We still ask only for gzip](99-brotli-and-zstd.md) |

| | Links, scope and traps |
|---|---|
| 35 | [What a crawl fetches](35-what-a-crawl-fetches.md) |
| 50 | [Traps end by what their pages hold](50-a-measure-of-new-content.md) |
| 51 | [Other names of a page, actions, and where a site ends](51-other-names-and-actions.md) |
| 55 | [Links that are only written out, and responses without an end](55-links-that-are-only-written-out.md) |
| 60 | [One reader of seeds](60-one-reader-of-seeds.md) |
| 62 | [New variations of ordinary sites](62-new-variations.md) |
| 177 | [Linked files are leaves](177-linked-files.md) |
| 178 | [Links that expire](178-links-that-expire.md) |
| 179 | [Pictures in tiles](179-pictures-in-tiles.md) |

| | Rendering |
|---|---|
| 36 | [A browser without a network](36-a-browser-without-a-network.md) |
| 37 | [Which pages are rendered, and who remembers them](37-which-pages-are-rendered.md) |
| 91 | [Requests as scripts make them](91-requests-as-scripts-make-them.md) |
| 92 | [Pages get stand-ins for a session's secrets](92-stand-ins-for-a-session.md) |
| 94 | [Click everything, and fetch only what proves to be content](94-clicks-without-a-network.md) |
| 122 | [Ask for the whole page first, and other requests that were misjudged](122-misjudged-requests.md) |
| 95 | [A warm window, frames on demand, and a cgroup for each jail](95-a-warm-window.md) |

| | Indexes, outputs and the dashboard |
|---|---|
| 20 | [Indexes and figures are made by coordinators, on demand](20-exports-and-monitoring.md) |
| 32 | [A record is indexed as it is captured, and sealed files are merged into volumes](32-index-at-capture.md) |
| 41 | [Seeing an archive, and shipping the program](41-a-librarys-week.md) |
| 104 | [A collection's index](104-a-collections-index.md) |
| 105 | [The text of pages](105-the-text-of-pages.md) |
| 106 | [Small downloads waited for polls](106-small-downloads.md) |
| 110 | [Links to cite](110-links-to-cite.md) |
| 120 | [An import is a crawl, and its records stay in their files](120-an-import-is-a-crawl.md) |
| 113 | [The dashboard in its users' words](113-the-dashboard-in-its-users-words.md) |

| | Crawls that repeat |
|---|---|
| 39 | [Revisits and retries look into the earlier crawl's index](39-revisits-and-retries.md) |
| 40 | [Schedules and webhooks live in the ledger](40-schedules-and-webhooks.md) |
| 57 | [A retry owns the pages before it, and nothing that is sent twice acts twice](57-retries-and-second-clicks.md) |
| 148 | [A retry passes through saved pages](148-retries-pass-through.md) |
| 86 | [Any run can be deleted](86-any-run-can-be-deleted.md) |
| 107 | [Only what is new](107-only-what-is-new.md) |
| 108 | [Deleting and pruning runs](108-deleting-and-pruning-runs.md) |
| 121 | [A moved crawl stays a guest where its embeds are needed](121-guests-of-a-collection.md) |
| 133 | [Keeping errs towards more, and showing towards less](133-keeping-and-showing.md) |
| 146 | [Two visitors are compared](146-two-visitors-compared.md), which 160 has replaced |
| 160 | [One visitor for each page](160-one-visitor-for-each-page.md) |
| 279 | [The shortest pages of a site with sessions are measured](279-short-pages-are-measured.md) |
| 292 | [Teasers are not measured](292-teasers-are-not-measured.md) |
| 161 | [The user decides about a session](161-the-user-decides-about-a-session.md) |
| 144 | [When an edition may go](144-when-an-edition-may-go.md) |
| 163 | [A stored backlog](163-a-stored-backlog.md) |
| 165 | [Embeds that are first met as links](165-embeds-first-met-as-links.md) |
| 166 | [Limits stop only links, and every ending warns](166-limits-stop-only-links.md) |
| 167 | [Pages that are new only in their pictures, and errors that are added as seeds](167-pictures-alone-and-added-errors.md) |
| 168 | [`keep_days` takes only copies](168-keep-days-takes-only-copies.md) |
| 169 | [The marks of pruned runs retire](169-marks-of-pruned-runs-retire.md) |
| 170 | [Unknown means keep](170-unknown-means-keep.md) |
| 174 | [A private collection replays by a link whose secret only our frame has](174-replay-links.md) |
| 175 | [Each capture has one exact address](175-one-exact-address.md) |
| 176 | [A picture is replayed in the nearest saved size](176-a-picture-in-another-size.md) |
| 109 | [Runs give way, schedules change, and events wait in the store](109-runs-give-way.md) |
| 115 | [A late copy, and a new holder's quick probes](115-a-late-copy-and-quick-probes.md) |

| | Cost and scale |
|---|---|
| 17 | [The cost of a page](17-the-cost-of-a-page.md) |
| 18 | [A lost rack, a thousand workers, and fifty thousand pages a second](18-scale.md) |
| 43 | [The cost of a polite page](43-the-cost-of-a-polite-page.md) |
| 44 | [What the fixes cost](44-what-the-fixes-cost.md) |
| 64 | [The cost of a link](64-the-cost-of-a-link.md) |
| 68 | [Midnight: 30,000 crawls in 30 s](68-midnight.md) |
| 89 | [No work twice on a real URL](89-no-work-twice.md) |
| 101 | [The CPU of a real URL](101-the-cpu-of-a-real-url.md) |
| 114 | [The design target, again](114-the-design-target-again.md) |
| 125 | [Format 8 against two earlier versions](125-format-8-timed.md) |
| 134 | [What the fixes since format 8 cost](134-what-the-fixes-cost.md) |
| 135 | [Leads on format 9](135-leads-on-format-9.md) |
| 193 | [Format 12, checked and timed](193-format-12-checked.md) |
| 197 | [Every refusal is tested, and no name decides](197-every-refusal-is-tested.md) |
| 136 | [Tests that fail by chance](136-tests-that-fail-by-chance.md) |
| 142 | [A restart is no move](142-a-restart-is-no-move.md) |
| 154 | [The limits, sorted](154-the-limits-sorted.md) |
| 155 | [Three failures on a busy machine, and the recorded load](155-three-failures-and-the-recorded-load.md) |

| | Tests and the code |
|---|---|
| 22 | [Judging from outside, and faults on a simulated clock](22-how-we-test.md) |
| 159 | [CI as two queues of single tests](159-ci-as-two-queues.md) |
| 27 | [Folders that show the system, and one owner for each piece of state](27-the-layout.md) |
| 28 | [A lab web like the real one](28-a-lab-web-like-the-real-one.md) |
| 63 | [The changed tests, checked](63-changed-tests-checked.md) |
| 90 | [The short rests, checked independently](90-politeness-checked.md) |
| 116 | [Chance failures of the simulations](116-chance-failures-of-simulations.md) |
| 118 | [The old bugs and the promises, checked on format 8](118-old-bugs-and-promises-checked.md) |
| 117 | [The tests on real clocks, repeated](117-repeats-on-real-clocks.md) |
| 123 | [Bugs are planted by failpoints, and little code was needless](123-failpoints-and-what-could-go.md) |
| 150 | [When a page is done](150-when-a-page-is-done.md) |
| 171 | [A lease from the store, and reads that wait](171-a-lease-from-the-store.md) |
| 172 | [A copy of the cluster owns nothing](172-a-copy-owns-nothing.md) |
| 173 | [Cold is not damaged](173-cold-is-not-damaged.md) |
| 212 | [No upload waits for one disk](212-no-upload-waits-for-one-disk.md) |
| 213 | [Three stops that stay](213-three-stops-that-stay.md) |
| 291 | [Three stops say why](291-three-stops-say-why.md) |
| 227 | [A start is one write](227-a-start-is-one-write.md) |
| 228 | [Four changes of the judges](228-four-changes-of-the-judges.md) |
| 180 | [Everything that scrolls is scrolled](180-everything-that-scrolls.md) |
| 181 | [Long lists, and pagers that are forms](181-long-lists-and-pagers.md) |
| 182 | [Walls of consent](182-walls-of-consent.md) |
| 183 | [No seed vanishes](183-no-seed-vanishes.md) |
| 184 | [A form changes only what its user changed](184-a-form-changes-only-what-its-user-changed.md) |
| 185 | [An alias needs two answers](185-an-alias-needs-two-answers.md) |
| 186 | [Trust no proxy or connection unasked](186-trust-no-proxy-or-connection.md) |
| 187 | [Imports read what libraries hold](187-imports-read-what-libraries-hold.md) |
| 188 | [A brake for heavy tenants](188-a-brake-for-heavy-tenants.md) |
| 189 | [The ledger is divided by subject](189-the-ledger-is-divided-by-subject.md) |
| 190 | [The API is divided by subject](190-the-api-is-divided-by-subject.md) |
| 191 | [Ten more reports, and bounds for tiles](191-ten-more-reports.md) |
| 192 | [Every warning's advice is tested](192-every-warnings-advice-is-tested.md) |
| 194 | [The partition is made of parts](194-the-partition-is-made-of-parts.md) |
| 201 | [Links in books and office files](201-links-in-office-files.md) |
| 202 | [Tiles that nothing lists, and files without a sign](202-tiles-and-files-without-a-sign.md) |
| 203 | [More kinds of ZIP, and the wait for a window](203-zips-and-windows.md) |
| 204 | [A second discard, lists after a deletion, and links that expire in a browser](204-discards-and-lists.md) |
| 216 | [Words in the index's tables](216-words-in-tables.md) |
| 217 | [One extractor of text, and PDFs](217-one-extractor.md) |
| 208 | [One load for each page](208-one-load-for-each-page.md) |
| 209 | [Lists of thousands of batches](209-long-lists.md) |
| 244 | [Which calls are a list's batches](244-which-calls-are-batches.md) |
| 278 | [A name is written in the page, and a cursor is not](278-a-name-is-written-and-a-cursor-is-not.md) |
| 284 | [The screens of search and changes](284-the-screens-of-search-and-changes.md) |
| 349 | [Missing files are found on request](349-missing-files-are-found-on-request.md) |
| 350 | [The public list of sites](350-the-public-list-of-sites.md) |
| 230 | [A crawl learns once](230-a-crawl-learns-once.md) |
| 231 | [A sample of advertising](231-a-sample-of-advertising.md) |
| 232 | [What a page gives its scripts](232-what-a-page-gives-its-scripts.md) |
| 220 | [A search index whose segments know no members](220-segments-that-know-no-members.md) |
| 221 | [A page that kills the job that indexes it](221-a-page-that-kills-the-indexer.md) |
| 222 | [What indexing and searching cost](222-what-searching-costs.md) |
| 224 | [Lanes: standing grants at a shared address](224-lanes.md) |
| 234 | [A crawl of a list keeps the links that are out of scope](234-links-out-of-scope-are-kept.md) |
| 235 | [Why a crawl on twelve workers seemed slower than on four](235-twelve-workers-and-four.md) |
| 241 | [The text that scripts built is a record that is no capture](241-the-text-that-scripts-built.md) |
| 242 | [What a search has not read, and who pays for reading](242-what-a-search-has-not-read.md) |
| 236 | [A frontier's keys begin with their domain's bucket](236-buckets-in-keys.md) |
| 237 | [Several files of one crawl are sealed at once](237-sealing-several-files.md) |
| [205](205-a-backlog-takes-pages-back.md) | A backlog took back the pages of a crawl that left, and why that was taken out |
| 238 | [A backlog's copies, depths and secrets](238-backlogs-copies-depths-and-secrets.md) |
| 247 | [A change waits four seconds](247-a-change-waits-four-seconds.md) |
| 248 | [Aliases on MinIO](248-aliases-on-minio.md) |
| 290 | [Deleting listed extents](290-deleting-listed-extents.md) |
| 286 | [A jury of workers](286-a-jury-of-workers.md) |
| 302 | [The inventory after a ride](302-the-inventory-after-a-ride.md) |
| 318 | [Limits wait for workers](318-limits-wait-for-workers.md) |
| 341 | [Borrowers' receipts, heirs, and a place for names](341-three-narrower-gaps.md) |
| 251 | [Provisional grants and lanes, checked from outside](251-politeness-from-outside.md) |
| 250 | [Format 13, timed](250-format-13-timed.md) |
| 260 | [The root of a divided crawl adopts its parts' commits](260-a-root-that-adopts.md) |
| 265 | [A partition as one part of a divided crawl](265-a-partition-as-a-part.md) |
| 266 | [The halves of a split narrow one frontier](266-narrowing-a-frontier.md) |
| 267 | [A crowded bucket takes turns with the rest of the ring](267-a-crowded-bucket-takes-turns.md) |
| 319 | [No small change keeps a forerunner from using up a link](319-links-that-a-forerunner-uses-up.md) |
| 335 | [A chain of redirects crosses parts by letters](335-letters-between-parts.md) |
| 336 | [The root divides `max_slots` among the parts](336-the-root-divides-max-slots.md) |
| 270 | [A divided crawl has a head for each part, and one record](270-a-head-for-each-part.md) |
| 271 | [The model of a divided crawl, with garbage and redirects](271-the-model-with-garbage-and-redirects.md) |
| 272 | [A part for every two workers, and a split when shedding is not enough](272-how-many-parts-and-when-to-split.md) |
| 321 | [Format 14 on an idle machine](321-format-14-timed.md) |
| 370 | [Where the time goes](370-where-the-time-goes.md) |
| 371 | [Less for the gate to do at each host of a national crawl](371-less-for-the-gate.md) |
| 372 | [Why a national crawl fetched only one page of each host](372-one-page-of-each-host.md) |
| 388 | [The last check of format 14](388-the-last-check-of-format-14.md) |
| 275 | [A backlog keeps claims](275-a-backlog-keeps-claims.md) |
| 293 | [A record of the links and embeds that scripts add](293-what-else-scripts-add.md) |
| 342 | [A backlog names the crawls that were moved in](342-a-backlog-names-its-arrivals.md) |
| 281 | [Changes are worked out when they are asked for](281-changes-are-never-stored.md) |
| 300 | [An independent check of changes](300-a-check-of-changes.md) |
| 294 | [Connections are kept by HTTP/2](294-keep-connections-by-http2.md) |
| 295 | [Early commits, and the collector's pace](295-early-commits-and-the-collector.md) |
| 311 | [The cost of searching a page](311-the-cost-of-searching-a-page.md) |
| 297 | [Steady crawls and lines, in place of one stream for each worker](297-steady-crawls-and-lines.md) |
| 310 | [An independent check of connections](310-a-check-of-connections.md) |
| 316 | [An independent check of what divided crawls left unexplained](316-a-check-of-divided-crawls.md) |
| 314 | [An independent check of lines, steady crawls and surveys](314-a-check-of-lines-and-steady-crawls.md) |
| 320 | [An independent check of patient requests, receipts and hand-overs](320-a-check-of-receipts-and-hand-overs.md) |
| 330 | [Finding the simulations that fail now and then](330-finding-rare-failures.md) |
| 345 | [A site is stored as a schedule](345-a-site-is-a-schedule.md) |
| 340 | [The old bugs, checked on format 14](340-old-bugs-checked-on-format-14.md) |
| 353 | [A collection as one WACZ](353-a-collection-as-one-wacz.md) |
| 362 | [Single sign-on keeps no state, and gives each tenant a page of its own](362-single-sign-on.md) |
| 363 | [A deleted tenant is a mark, and the leader deletes its things as a user would](363-deleting-a-tenant.md) |
| 364 | [Testing an image, a Compose file and a chart without an engine](364-containers-without-an-engine.md) |
| 354 | [Locked and cold copies](354-locked-and-cold-copies.md) |
| 355 | [Slow downloads and imports](355-slow-downloads-and-imports.md) |
| 358 | [Usage by month](358-usage-by-month.md) |
| 359 | [The audit trail](359-the-audit-trail.md) |
| 400 | [Bootstrap tells histories apart by committed marks](400-committed-marks.md) |
| 401 | [Recovery under steady slowness](401-recovery-under-steady-slowness.md) |
| 410 | [An answer waits for all of its tenant's changes](410-answers-wait-for-their-tenant.md) |
| 411 | [A chain for the audit trail](411-a-chain-for-the-audit-trail.md) |
| 420 | [Nothing is erased because another capture resembles it](420-nothing-is-erased-for-a-likeness.md) |
| 430 | [A browser has one user, and a person is a subject](430-one-user-in-a-browser.md) |
| 431 | [A withheld page runs in a booth of its own](431-booths-for-withheld-pages.md) |
| 432 | [A download names the edition of its collection](432-editions-of-a-collection.md) |
| 433 | [Another size of a picture needs evidence](433-evidence-for-another-size.md) |
| 435 | [An edition has a roll of its crawls](435-a-roll-of-an-editions-crawls.md) |
| 440 | [Any key makes a low tree, and tall tables are read whole](440-tall-tables.md) |
| 441 | [A panic fails only its own work](441-containing-panics.md) |
| 442 | [A replica outlasts its deleted keys](442-deleted-keys-in-a-replica.md) |
| 443 | [Frames, rows and PDFs count by what they take](443-bytes-and-not-items.md) |
| 450 | [Dividing a shared schedule](450-dividing-a-shared-schedule.md) |
| 451 | [Sampling begins after 500 pages](451-sampling-begins-after-500-pages.md) |
| 452 | [What the fixes of format 15 cost](452-what-the-fixes-of-format-15-cost.md) |
| 453 | [The independent checks of format 15](453-the-checks-of-format-15.md) |
| 460 | [The imports of one list are withheld together](460-withholding-a-list.md) |
| 461 | [Labels for borrowed answers](461-labels-for-borrowed-answers.md) |
| 470 | [Judging a server by its times](470-judging-a-server-by-its-times.md) |
| 475 | [Dial during the rest](475-dial-during-the-rest.md) |
| 476 | [Turns for far workers](476-turns-for-far-workers.md) |
| 477 | [Why the slowest small crawls are slow](477-the-slowest-small-crawls.md) |
| 480 | [A crawl may take what its weight is worth](480-what-a-weight-is-worth.md) |
| 481 | [Polite crawls on full cores](481-polite-crawls-on-full-cores.md) |
| 495 | [A run explains its tail, and four judges are mended](495-a-run-explains-its-tail.md) |
| 490 | [The gate waits for memory](490-the-gate-waits-for-memory.md) |
| 491 | [Why a list of 20 million seeds was slow](491-why-a-seed-list-was-slow.md) |
| 492 | [The CPU of more workers, of the leader and of a URL](492-the-cpu-of-workers-and-the-leader.md) |
| 500 | [A few pages are asked for twice, to find teasers](500-asking-twice-for-teasers.md) |
| 501 | [A polite page is the first on its connection](501-a-page-is-first-on-its-connection.md) |
| 502 | [Where the CPU of a WordPress page's render goes](502-where-a-wordpress-render-goes.md) |
| 510 | [The runs at full size](510-the-runs-at-full-size.md) |
| 511 | [The independent checks of the fixes for shares, sealing and capture](511-the-checks-of-the-fixes-for-speed.md) |

## Bugs
Each bug that was known at format 8 or found since has a file in [bugs](bugs). An earlier one stands at the end of the decision that it changed. "Open" there means open at the time; the [known issues](../docs/known-issues.md) are those of today.
To find one by its name, use `grep '^### W10:' journal/*.md`. L means lost data, W a wrong answer, H a hang or a crash, S harm by a stranger or a tenant, P another broken promise, and T a test that failed by chance.
Those were known at f72ae09. The rest were found while they were mended, and are numbered by area.

Models wrote the code, and made the checks and reviews. An *independent* check was made apart from the work that it checks.

## Repeating a measurement
In commands, `lab` is `go run ./lab/cmd/lab`. A command belongs to the code of its time. Those in files 1 to 22, above their bugs, run at f72ae09 unless they name another commit.
Designs that lost are patches in [experiments](experiments), and reports of checks are in [runs](runs/README.md).

"The design" is the plan that we began with. It rested on four *spikes*, which are throwaway programs:
`git show 4718f21:spikes/ledger/RESULTS.md`, and likewise `frontier`, `objectstore` and `peers`.

## Lost commits
The work of files 23 to 43 came into the repository as one commit, 6dab2e5, which follows f72ae09. Its own commits are lost, and are marked †.
Their ids stay, since they show which figures came from one build. Whatever was built and removed again between those two commits is lost with them.
So are five more spikes, which tried f72ae09 on a web more like the real one: `faults`, `review`, `shared-hosts`, `slicer` and `rendering`, all in eb2ae6c†. The figures that the journal quotes are what is left of them.
