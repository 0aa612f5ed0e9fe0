# 5143. A deletion erases the only sound originals

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** an import whose revisits had no original, after the user had deleted one of two copies and the other had rotted.

**Cause.** That of [4202](4202-a-withheld-copy-replaces-an-original.md): a deleted crawl kept an original only if the index listed no other copy.

**Fix.** Copies count for nothing. A deleted source that is itself damaged used to go by itself if the collection had copies. It now goes only after `--discard`, and only in favour of copies that are not known to be damaged.

**Cost.** The alert for such a source lasts until an admin discards it.

**Test.** `TestADeletedCrawlKeepsAnOriginalWhoseCopyIsDamaged` in `internal/faulttest`.
