# 332. A backup by WASAPI silently lacks imported ARC files, and all that follows a break in an imported WARC

Status: mended

**Found by** an independent check of the clients.

**Showed as** a list that ended with `next: null` and no `damaged`, although the cluster kept files that it did not name.

**Cause.** `Catalog.filesOf` listed only the sealed copy of the records that an import had indexed.

**Fix.** It also lists, as they came, the files that have a problem or no capture, and those at which an import was cancelled. Listing every file would have doubled each backup, and each capture of whoever imports that list.
A new leader adds them for the imports that an earlier release has retired.

**Cost.** The sound part of a broken file is in a backup twice. These files match `filename=*.warc.gz` whatever their names, since the index counts that pattern without reading them.

**Test.** `TestWASAPIHasAllThatWasImportedUnderItsPresentName` in `internal/faulttest`. `TestContractOfUpgrading` in `lab/e2e` has the imports of 059d430.
