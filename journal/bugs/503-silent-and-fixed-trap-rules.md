# 503. Trap rules drop pages silently, and pictures for good

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** 30 films at `?action=info&title=` missing without a warning, and all pictures under `/uploads/1/1/1/1/` missing whatever `skip_traps` said.

**Cause.** `Skip.IsTrap` left `known_trap` out. The rules for paths applied to every URL, and had no switch.

**Fix.** Well-known traps warn. The rules for paths obey `skip_traps`, and spare a page's own embeds and the documents that an ordinary page links to. Cutting only paths that grow from their parent's was tried, and given up because the reference states the rule by the URL alone.

**Cost.** Most wikis' crawls now have a warning. Without `skip_traps`, a loop of relative links ends only at a limit, or at 2,048 bytes.

**Test.** `TestLongAndRepeatingPathsCostNoEmbedAndNothingWithoutSkipTraps` in `internal/crawl`, and `TestLinksThatAreLeftOutAsWellKnownTrapsAreWarnedOf` in `internal/partition`.
