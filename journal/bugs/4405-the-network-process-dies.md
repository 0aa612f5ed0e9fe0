# 4405. The death of Chromium's network process costs pages

Status: mended

**Found by** an independent check of capture.

**Showed as** 5 of 5 pages missing behind a list that the page was waiting for.

**Cause.** Chromium starts a new network process and fails the open requests. To the page that looks like an error of the site, and we watched only the page's own process.

**Fix.** The jail's census knows that process, and its end is the browser's death. The page is then run again.

**Cost.** A look at each new process's command.

**Test.** `TestTheDeathOfTheNetworkProcessIsTheBrowsersDeath`.
