# 2013. The command line misstates a size and a limit

Status: mended

**Found by** an independent check.

**Showed as** "The archive has 6.0 KiB, as 'fairshare status' shows", where `status` showed 5.0 KiB. A schedule showed "at most none" for its linked files.

**Cause.** The report gave the length of the download, and `status` that of the stored records. A schedule has no number for its linked files until a run has counted its seeds.

**Fix.** The report leaves the figure to `status`, and a schedule names the default.

**Test.** `TestANewUsersSlipsGetAnswersThatHelp` in `internal/cli`.
