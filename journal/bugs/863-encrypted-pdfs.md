# 863. An encrypted PDF loses its links

Status: mended

**Found by** an independent reading of the code, and files that qpdf wrote in each revision of the standard handler.

**Showed as** no links and a warning for a file with 10,000 of them, and silently no link whose URL is an object of its own.

**Cause.** Once 1 MiB of objects was kept, the one that describes the encryption, which comes last, was dropped too. Strings were kept only if they began with `http`, which encrypted ones do not.

**Fix.** That object has room of its own. Up to 4 MiB of others are kept, strings included, and decrypted in excerpts. Of a file with more, the first links are found, with a warning.

**Cost.** 3 MiB more while such a file is searched. One that needs a password still only warns.

**Test.** `TestAnEncryptedFileIsSearchedBeyondOneExcerpt`.
