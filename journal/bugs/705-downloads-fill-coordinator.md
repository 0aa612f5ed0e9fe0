# 705. Downloads of a tiny archive take gigabytes

Status: partly mended
Still wrong: A waiting download's few MiB are charged to nobody, and the index of a hostile import can still take some hundreds.

**Found by** an independent check of the isolation between tenants.

**Showed as** 300 MiB for each slow download of a text.

**Cause.** A chunk held 16 texts as JSON, or all captures of one URL and second.

**Fix.** Several chunks may share a key, so both are sent in pieces.

**Cost.** Over 1 MiB of captures of one URL and second are sorted only piece by piece.

**Test.** `TestTextsAreSentInSmallPieces` in `internal/archive/export`.
