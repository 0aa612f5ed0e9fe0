# 187. Imports read what libraries hold

**The problem.** A sound ARC file gave 0 of 6 captures, and its owner was told to find a sound copy. So did WARCs in zstd, bzip2, xz or tar. An independent check found that, by rebuilding public reports.

**The choice.** An import tells a packing by its first bytes, and undoes one layer at a time. Each ARC record is read as a WARC record with the same block, and copied as plain WARC records always were. So replay, downloads and checks know only one format. Serving ARC records where they lie would save the copy, but every reader of records would need a second parser. WASAPI still lists an ARC file as it came, since a backup of the copies is no backup of the original.

A plain tar and a ZIP are divided into parts, so that gzipped records in them stay where they lie. Anything else is one stream, whose cursor counts the records of all its members. Members of a ZIP that earlier releases passed over come last among its parts, so the cursors of running imports keep their meaning.

**Bounds.** Every layer counts its output against 100 times the file's size. There are at most five layers. The window of zstd or xz is memory that a few bytes can ask for:

| option | why not |
|---|---|
| refuse windows over 8 MiB | calls each file of `xz -9` or `zstd --long` broken |
| give every file 128 MiB | four files of one tenant would take a default worker's 512 MiB |
| **begin with 8 MiB, and on demand wait for one of the worker's wide windows** | a wide file waits for other tenants' wide files, one of each at most |

A file that needs the wide window is read again from its last cursor, as after a crash.

**Libraries.** `klauspost/compress` reads zstd, and Go's own packages bzip2, tar and ZIP. `ulikunitz/xz` is the better known library for xz, but it allocates whatever dictionary a file names, up to 4 GiB, and has no setting against that. `mikelolasagasti/xz`, a port of XZ Embedded, takes a maximum.

**Wrong guesses.**
- The first version counted a byte in each step that it passed, so a compressed tar had a third of the stated bound.
- A test that cuts each packing at random places found an old fault ([1850](bugs/1850-cut-wacz-passes-for-whole.md)).

**What is left.** A break ends a stream, unless that is gzipped by record and lies in the file as it is. A compressed tar with ZIPs in it is unpacked twice ([2011](bugs/2011-many-waczs-called-broken.md)). It is unpacked once more for each WACZ of WACZs in it, so about a hundred of those reach the bound.

**Tests that were replaced.** `TestABrokenFileKeepsWhatIsSoundAndSaysWhereItBroke` nests ZIPs eleven deep in place of three, since three are now read. `leaveImports` in `lab/e2e` wants a repeated list to take the ARC file again if an earlier release imported it.

An independent check found both replacements right. It imported ARCs of Heritrix, the BnF and pywb, and their downloads passed `warcio check` and `jwarc validate`. It killed the worker during three imports of 40,000 records, and each record arrived once.
