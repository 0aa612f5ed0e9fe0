# 907. `--skip-damaged` has gaps

Status: mended

**Found by** an independent check of the clients.

**Showed as** exit code 2 for every retry, and 297 of an import's 299 sound pages.

**Cause.** A retry's download had `originals` by default, which a salvage refuses. Records that lay in two objects, or were larger than 4 MiB, were judged by the checksums of whole pieces.

**Fix.** That default is off with the flag. Records of any size are read from all their objects, and judged by gzip's checksums.

**Cost.** The salvage of a retry has only its own records.

**Test.** `TestOneWrongBitCostsAnImportsSalvageOnePage` in `internal/faulttest`, and `TestARetryCanBeSalvaged` in `internal/cli`.
