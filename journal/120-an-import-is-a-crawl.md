# 120. An import is a crawl, and its records stay in their files

## The problem
A library that comes to us brings terabytes of WARC and WACZ, and could put none of it into a collection. The files must be kept byte for byte,
and indexed by workers, once, through crashes and within the tenant's share. Their revisits may name originals in files that come later.

## Where an import lives
Only the last of these was built. The others were judged by what they would have to write again.

| design | what it needs |
|---|---|
| A record of its own in the ledger, and jobs from the leader | its own admission, fencing, quota, retirement, catalog, deletion and witness, and a second kind of member in collections |
| A crawl for each file of a list | nothing new, but 10,000 files would fill the tenant's `max_running` and its queue for days, and nobody could follow them |
| A crawl whose holder reads files | a message in the head, and one branch where a worker takes an assignment |

The holder writes a log that has nothing but unsealed spans, so sealing, volumes, garbage collection and every output work as they are. Each commit has the next
records and the cursor after them, which is all that "exactly once" needs. It never carries on in a new epoch of the ledger: it lets go, and repeats what the head lacks.

An uploaded file is an import of its own, since that is the unit which a client can send again. So uploads spread over the workers by themselves. A list is one import with one
worker, unless its user divides it into parts, by the digests of the files' names. Lending files to other workers was not built: one polite connection is slower than one core.

## Copying the records, or leaving them
Writing each record again in our own form would have kept every assumption of the readers, and doubled the terabytes. Taking the files themselves for the archive would have made `/warc` a
mix of zip directories, plain text and damage. So a file lies in pieces of 4 MiB, and the archive's spans name the sound records within those, as they would extents.
Only records that are not a gzip member each are copied: those of plain files, of files that were compressed whole, and of deflated parts of a WACZ.

That broke three assumptions, each in one place: a record can go on in another object, its gzip header is not ours, and its `Fairshare-` fields must not be believed. An object's name says
that its records are imported, so that an index which is made again after damage reads them in the same way. Such an index lacks titles.

After a break the reader goes on only if the gzip member has ended, as after a wrong checksum. Searching for the next member would save more, but a site could forge one in its payload.

## Revisits
They are resolved when they are replayed, by URL, digest and time in the collection's index. Resolving them at import would make the order of files matter. The price is a second lookup,
and that nothing keeps an original whose import is deleted. For the same reason no crawl relies on an import, whose digests are only claims.

## Figures
Six files of 1,130 MB in all, with 36,000 captures: half pages of Python's manual, half random bytes, and one record of 30 MB in each. `fairshare up --workers 3` and the client shared two cores of a busy machine,
and the store was a folder in memory. The command was `fairshare import f*.warc.gz --collection a`, three times.

| | |
|---|---|
| from the command to the last import's end | 4.0, 3.6 and 3.6 s |
| CPU of the workers together | 3.3, 3.1 and 2.9 s, or about 360 MB for each second of a core |
| CPU of the coordinator | 3.3, 2.7 and 2.5 s. A tenant gets half a core for uploads, and is charged 3 ns a byte |
| the most memory of a worker | 96 MB, of which 49 are there without an import |
| the store's bytes beyond those of the files, after an import by WASAPI | 0.3 to 0.5% |

By WASAPI the same files went through up to five kills, freezes or stops of their holders. Each time the index had 36,000 different lines, a sample replayed with the right digests, and every file came back whole.
Twelve uploads in each of 60 simulated storms of `internal/faulttest` all ended with each record once. That run is not a standing test, since it takes minutes.

Wget, py-wacz and Heritrix 3.13.0 wrote the files of `interop/imports_test.go`, which replays them by public links and through pywb.

## Wrong guesses
- We took an upload that loses its coordinator for rare enough to leave to its user. The storms left up to ten in a run, with pieces that nobody is charged for. The leader now deletes them after a day.
- Four tries in seven seconds, and then a look at the list, were to tell a bad file from a bad server. But the files may lie at another host than the list, whose outage would have cost one file after another.
  A request is now tried for a minute, and a second file in a row that fails so pauses the import.
- A collection's `first` and `last` showed the day of the import. They now go by its captures.
- Heritrix's revisit for a 304 has the digest of its original. We had expected that of an empty body, and ignored it.

## What a review found
It imported the sample archives of pywb and warcio, and records written as other programs write them. These are mended, and `go test ./internal/faulttest -run Habits` has the first four.

| defect | now |
|---|---|
| The answer to a `HEAD`, `OPTIONS` or `PUT` replayed as the page, and so did a 304 response | The former are filed under their method, and the latter is a revisit |
| `100 Continue` or `103 Early Hints` made the real head a part of the body | Up to 4 KiB of interim heads are passed over |
| A body that was saved decoded was served with its `Content-Encoding` | Its first bytes decide. A decoded binary body that claims Brotli, zstd or deflate is still not recognised |
| An undated revisit in hexadecimal found no original in base 32 | Digests are compared in one base |
| A lane was given up only at a commit. Four files without captures, of 53 MB each, made another tenant's small import take 9.9 s in place of 0.15 s | A lane is also given up after 256 MiB of work. That import then took 3.2 s of the 24 s that the four needed, in one run on busier cores |
| Once an import was deleted, each repeat of the command imported its file again | The command's keys are numbered, and never random |
| A `.DS_Store` made a WACZ count as broken | It is passed over |

Four files of 40,000 captures, each packed in another way, had every capture once after 17 kills of their holders. `verify` then found no damage that it could not restore, after half of all objects were flipped, cut or deleted.
A plain WARC is still read only as far as its first wrong `Content-Length`, where warcio goes on. Two of the samples have one, and get the warning.
