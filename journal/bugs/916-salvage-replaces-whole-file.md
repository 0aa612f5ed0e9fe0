# 916. `download --skip-damaged` replaces a whole archive

Status: mended

**Found by** an independent reading of the command line.

**Showed as** a crawl's earlier, whole download giving way to one with holes, with exit code 0. Without `--output` both have the same name, and the earlier may be the last whole copy.

**Cause.** Only the crawl's state decided whether a file is spared, and a damaged crawl is still `finished`.

**Fix.** A salvage replaces only a file that is its own beginning. Any other is first renamed, and the command says so. Writing the salvage under another name, which was tried first, broke scripts that read the file which they had asked for.

**Cost.** The part that both share is downloaded twice.

**Test.** `TestASalvageReplacesNoArchiveThatHasMore` in `internal/cli`.
