# 916. `download --skip-damaged` replaces a whole archive

Status: mended

**Found by** an independent reading of the command line.

**Showed as** a crawl's earlier, whole download giving way to one with holes, with exit code 0. Without `--output` both have the same name, and the earlier may be the last whole copy.

**Cause.** Only the crawl's state decided whether a file is spared, and a damaged crawl is still `finished`.

**Fix.** A salvage replaces only a file that is its own beginning. Otherwise it is written beside that, with `-sound` in its name, and the exit code is 6.

**Cost.** The part that both share is downloaded twice.

**Test.** `TestASalvageReplacesNoArchiveThatHasMore` in `internal/cli`.
