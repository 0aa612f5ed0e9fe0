# 5281. A stranger's page reads the signed-in files of an import, or of a seed as it was typed

Status: mended

**Found by** an independent check of the fix of [5263](5263-a-stranger-reads-an-added-seeds-files.md). Format 14 has it too.

**Showed as** a signed-in PDF that an advertisement's saved page could load, if the seed was `club.test`, `https://Club.test/` or `https://bücher.test/`, or the crawl was an import.

**Cause.** A booth compared the seeds as they were typed. And it took a domain without a seed for one where nobody was signed in, although an import has no seeds.

**Fix.** The seeds are parsed first. An import's page gets a file of another domain only if the saved page embeds it.

**What remains** is listed with [5207](5207-a-strangers-frame-reads-withheld-pages.md): a stranger's page in an import gets a file whose URL it had named as an embed when it was saved.

**Cost.** Until its release, an import's page lacks the files of other domains that only its scripts ask for ([5203](5203-a-withheld-page-lacks-its-embeds.md)).

**Test.** `TestAStrangersWithheldPageGetsNoFileOfASeedHoweverThatWasTyped` and `TestAWithheldImportsPageGetsOnlyTheFilesOfOtherDomainsThatItEmbeds` in `coordinator/public`.
