# 901. An import by WASAPI loses files, and its repeat doubles captures

Status: mended

**Found by** an independent check of the clients.

**Showed as** 4 of 12 files after a list's links had expired, a file given up in an outage of 100 s, 5 of 6 files from pages that shifted, and 76 captures from 40 files after a repeat.

**Cause.** A failure was blamed on the file if the list answered. The list was read once. No import knew of any other.

**Fix.** A failed file is tried at fresh locations, an outage pauses the import, and a list whose count is off is read again.
A new import names the collection's ended, undamaged imports of the same URL in `import.after`. It leaves out the files whose listed checksums those have, and drops a fetched file whose SHA-256 they have.
It goes on within a file at which one was cancelled. The coordinator answers a repeat with the import that is under way, refuses one in other parts, and cancels one that never read its list.

**Cost.** A file without a checksum, or of an import of format 8, is fetched again to be compared. The files stay with the import that brought them, and go if that is deleted.
A file that is also uploaded, or on another list, is imported again. We first passed over the files of any list, but an import was then short for the sake of an unrelated one, whose deletion took them.

**Test.** `TestAListThatIsImportedAgainAddsOnlyWhatIsMissing` and `TestARepeatGoesOnWithinTheFileAtWhichAnImportWasCancelled` in `internal/faulttest`.
`TestPassingTroubleCostsNoFile` and `TestAListWhosePagesShiftGivesEachFileOnce` in `internal/worker/importer`.
