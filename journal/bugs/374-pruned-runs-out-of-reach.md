# 374. What `keep_days` keeps is out of reach of the operator's tools

Status: open
Still wrong: What `keep_days` keeps of a run is not listed by WASAPI, so a backup that had not fetched the run by then lacks it. `list --warning damaged` and `verify` do not find such a run either.

**Found by** an independent check of the operator's tools.

**Showed as** a WASAPI list that was given as whole and lacked a pruned run's public article, and an alert for that run's damage which no list explained.

**Cause.** A pruned run is a deleted crawl that is kept for its collection. Its entry in the catalog has no files, and every route for crawls hides it. The patrol and the replica do cover it, and the log names its damaged objects.

**Fix.** Not built yet. Thinning leaves objects of many runs of records, which have no warcinfo record, no time of sealing, and names that WASAPI's index cannot hold. They would have to become files of their own, without making backups that have the run's first files fetch its records twice. Until then the guide's recipe says to copy `warc/`, which has them.

**Cost.** None.

**Test.** Its script in `lab/bugs` is expected to fail.
