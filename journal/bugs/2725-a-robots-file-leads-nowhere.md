# 2725. A crawl warns that a seed's robots.txt leads nowhere

Status: mended

**Found by** an independent check, which compared divided crawls with whole ones.

**Showed as** `seed_leads_nowhere` with the example `http://site.example/robots.txt`, and the advice to give the site's new address. The seed was sound. Its robots.txt named only a sitemap on another domain, and the crawl had a seed list or was divided.

**Cause.** A robots.txt is read with the path of the seed for which it is needed, so it was judged as a seed, and its sitemaps as the seed's links.

**Fix.** A robots.txt is not judged.

**Test.** `TestOnlyASeedCanLeadNowhereAndNotItsRobotsFile` in `internal/worker/pipeline`.
