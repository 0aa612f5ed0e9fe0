# 414. The commonest traps do not end in other scripts

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** an empty calendar and a dry pager in Persian digits, and a shop whose heading joins its filters with an ideographic comma, all still running after 25,000 pages. Their English twins ended after 999, 272 and 485. A calendar that shows Thai years took 16,555.

**Cause.** Every byte beyond ASCII counted as a letter, so each new number or list was a new word. A year of another era passed for a catalogue's number.

**Fix.** Digits, spaces and punctuation are put into ASCII first, in short blocks of text and in URLs, also if they are written as references. A year of the Thai, Taiwanese or Japanese era is an echo of its URL's. All five now end with their twins.

**Cost.** Real pages that differ only in such digits are now judged as English ones are. Numbers of five or more digits stay words, so that no table of prices is lost, and a visitors' counter in such digits still keeps a trap going, as any page that makes up words does.

**Test.** `TestTrapsEndInAnyScriptAndEra` in `internal/web/novelty`.
