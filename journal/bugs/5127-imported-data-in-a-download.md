# 5127. The download of an imported site lacks its scripts' data

Status: partly mended
Still wrong: The index of an import from before format 15 has no `Referer`, so data at a third host is missed.

**Found by** an independent check of the clients.

**Showed as** an application that replayed empty.

**Cause.** The plan searched only our own crawls for what scripts had loaded.

**Fix.** It searches imports too. An import keeps each request's `Referer`. A capture counts if that names one of the site's pages, or the origin of one with scripts, or if it is text at the host of a script. docs/limits.md says what this cannot find.

**Cost.** The plan reads the whole index of each import that has some of the site's captures.

**Test.** `TestTheDownloadOfAnImportedSiteHasWhatItsScriptsLoaded` in `internal/faulttest`. `TestTheDownloadOfASiteThatWasImportedWithoutReferersHasWhatItsScriptsLoaded` shows what is left, and is marked as a known bug.
