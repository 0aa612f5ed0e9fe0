# store-2: a backup could miss a file that the store had not witnessed

**How it showed.** The store filled just after a file was sealed. WASAPI left the file out, without an error, for as long as that lasted. It then appeared with its old time, so a client that asks for the files since its last visit never saw it.

**The cause.** A file is dated when the ledger records it, and shown only once the store has witnessed that.

**The fix.** A list that lacks a file which was sealed over 30 s ago gives all other files, and then ends in an error, [as for damage](bug-L5-lists-that-left-files-out.md). Refusing the whole list would stop users from copying their files out of a full store.

**Test.** `TestAListThatLacksAFileWhichTheStoreCannotWitnessEndsInAnError`.

**The cost.** Backups can fail while the store cannot be written.

**Checked independently,** with a client that asks for pages by number, which did not get the error. [It does now](bug-L5-lists-that-left-files-out.md).
