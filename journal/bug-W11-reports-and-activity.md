# W11: forged activity, a report's version that changed, and smaller wrong answers

| how it showed | the cause, and the fix | test |
|---|---|---|
| A site could forge lines in `/activity` | That looked for gzip headers in the archive. It comes from [the index](32-index-at-capture.md) now | `TestAPageCannotForgeActivity` |
| A report's `Content-Location` gave other bytes later, and its download could not resume | Skips and seeds are not in the archive, and were always today's. The `ETag` and that URL (`as_of`) now carry them | `TestAVersionOfTheReportKeepsItsSkipsAndSeeds` |
| A missing sealed file was reported as "the cluster is not available" | A missing object now counts as damage | `TestAMissingFileIsCalledDamageAndTheRestCanBeDownloaded` |
| The second spelling of a seed stayed at status 0 | Seeds that normalise alike have one row | `TestTwoSpellingsOfASeedAreReportedAsOne` |
| An `If-Range` of bare digits got a 200 that ended at that length | Only a real tag names a version | the same |
| A header line of `\r\r\n` gave the wrong size and type, and port 0 the wrong key | The scanner ends a head where the fetcher does, and the key leaves that port out | `TestAnIndexMadeFromRecordsEndsAHeadWhereTheFetcherDoes` |
| Rot in the first bytes of a sealed file was served | Gzip's checksum leaves out the header, which is now compared too | `TestRotInTheHeaderOfASealedFileIsNeverServed` |

The CDXJ's `mime` differed from `cdxj-indexer`'s if it was empty, over 100 bytes or not ASCII, since the index keeps a form that is safe for logs and terminals. An entry with such a type now has a further field, with what that tool would write.
Other entries keep their bytes, and older releases ignore the field. `TestAnyTypeIsIndexedAsItCame` shows it, and `TestOurIndexIsTheirsForAwkwardURLs` compares eight such types with the tool itself.
A type is still cut at 255 characters, the most that RFC 6838 allows (`TestATypeOfAnyLengthIsIndexedWhole`, expected to fail). Without a bound, a site could add 256 KiB to each entry, which coordinators hold in memory.
We tried it without the bound, and the test passed. But 500 responses with types of 250,000 bytes, which took 447 KB of archive, made 750 MB of entries, and one look at their index took 719 MiB.
We then kept the entries as they are, and had the CDXJ read each type that may be cut from its record, as the lines are made. A type of 100,000 characters came out whole, but that was undone too:

| 500 such responses, in 450 KB of archive | types cut | types read from the records |
|---|---|---|
| the CDXJ | 0.9 MB | 750 MB |
| laying it out and sending it, on one core | 3 ms, and 7 reads of the store | 24 s, and 1,011 reads |
| the heap's peak, with different keys | under 1 MiB | 42 MiB |
| the same if the URLs differ only in case, and were fetched in one second | under 1 MiB | **4,136 MiB**, in the process that has the ledger |
| one wrong byte in one such record | the CDXJ is whole | **it fails as damaged** |

Lines with one key are sorted together, which explains the memory, and more work could bound that. The rest follows from any whole type. A site can make the CDXJ 1,700 times as large as its archive,
and the type must lie either in the entries, as we tried first, or in a record, whose damage then costs the whole index. If it fell back on the cut type then, one version of the CDXJ would have two contents.

For the fix that we kept, it was checked independently that crawls with such types which the last release had saved are still read and retried. Their WARC and log kept their bytes, and their CDXJ changed only in those types.

**The cost.** A report's `ETag` is longer.

**Checked independently,** by review of `as_of` and resumed downloads, and by ignoring `as_of`, which fails its test.
