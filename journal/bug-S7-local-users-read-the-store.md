# S7: every local user could read a folder store

**How it showed.** If `--data` existed before `fairshare up`, the archives of all tenants in it were readable by anyone on the machine.

**The cause.** The folder store made directories with mode 0755 and files with 0644, and relied on a private parent.

**The fix.** It makes its root with 0700, and all below with 0750 and 0640. An operator who makes the root can so let one group read, for backups. `up` closes the store that an older release left open.

**Test.** `TestOtherLocalUsersCannotReadAFolder`.

**The cost.** A renderer or a backup that runs as another user must now be in the folder's group.

**Checked independently,** by review, and by giving the folder its old modes, which fails the test.
