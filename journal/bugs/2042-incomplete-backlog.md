# 2042. A watch can lose links when its backlog is incomplete

Status: open
Still wrong: After a backlog is lost, or a crawl is deleted or moved, a watch does not recover links that a seed's script wrote, or failures of pruned runs. The backlog has no replica, and only the log tells of its loss. A crawl that is moved in is not searched if it is older than the watch's last run.

**Found by** the work on backlogs, and an independent check of it.

**Cause.** The backlog is then made again from the saved pages of up to 128 runs, which do not have those links.

**Fix.** None was attempted.

**Test.** There is none yet.
