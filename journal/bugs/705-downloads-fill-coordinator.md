# 705. Downloads of a tiny archive take gigabytes

Status: mended

**Found by** independent checks of the clients and of the isolation between tenants.

**Showed as** 300 MiB for each slow download of a text, and 3 GiB for the index of an import of 0.3 MB.

**Cause.** A chunk held 16 texts as JSON, or all captures of one URL and second. Nothing counted what a waiting download holds. A scan put all inner blocks of a table into the shared cache, and with keys of 7 KB those are a third of it.

**Fix.** Several chunks may share a key, so both are sent in pieces. What each stage of an output holds beyond 1 MiB counts towards 128 MiB for its tenant, and so do the keys of a layout. A scan caches only its first blocks.

**Cost.** Over 1 MiB of captures of one URL and second are sorted only piece by piece. A download that would pass its tenant's bound gets 429, or is cut and can be resumed.

**Test.** `TestTextsAreSentInSmallPieces` and `TestWaitingDownloadsOfLargePagesAreChargedToTheirTenant` in `internal/archive/export`, and `TestAScanOfLongKeysLeavesOthersTheCache` in `internal/archive/index`.
