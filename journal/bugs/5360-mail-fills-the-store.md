# 5360. A divided crawl's mail fills the store

Status: mended

**Found by** a run of `domain-deadline` on separate machines, once [sealing kept up](4512-a-divided-crawl-stands-still.md).

**Showed as** a full store after seven minutes, which stopped every tenant's crawls. Beside 56 GB of WARC files it had 288 GB in 13,187 packs of over 10 MB.

**Cause.** A part's checkpoint held all its mail that was not confirmed, up to 24 MiB. A part whose sieve is busy makes a checkpoint with nearly every commit.

**Fix.** Mail of over 32 KiB is stored once, on [a shelf that the log names](../487-the-mail-of-a-giant.md).

**Cost.** A part's new holder reads the shelves that are still needed, mostly fewer than ten. A log with shelves needs format 15.

**Test.** `TestMailIsStoredAboutOnceHoweverManyCheckpointsComeBeforeItIsConfirmed`. The simulations shelve mail from 400 bytes on.
