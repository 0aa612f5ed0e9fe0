# 4403. After a consent, all pages share a session

Status: mended

**Found by** an independent check of capture.

**Showed as** 12 of 18 pages in Welsh, after one link `/?l=cy`.

**Cause.** Every cookie that came with a consent went to all pages, and frameworks start their session in the same answer.

**Fix.** Such a session counts as a seed's id, which a page gets only if it is turned away. A cookie is a session if it is named like one, or if the seed was given an id of that name before any consent. Holding back every cookie that looks like an id was rejected: most consents look so, every page would be asked for twice, and a wall that we do not recognise would be saved for the page.

**Cost.** A site that keeps the consent in its session gets two requests for a page. A session with an unusual name that only the consent's answer starts is still shared.

**Test.** `TestAConsentGivesThePagesNoCommonSession`, in Chromium.
