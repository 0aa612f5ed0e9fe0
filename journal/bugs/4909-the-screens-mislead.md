# 4909. Some screens mislead or refuse

Status: open

**Found by** an independent check of the dashboard.

**How it shows.** For example, a crawl's page says that nothing failed above a list of missing files. A public search with `utm_source` gets 400. A download that matches nothing is an empty WACZ. A table with the dashboard's own words, such as "Twice a year", is refused.

**Cause.** There are eleven separate faults, which were found by hand in a browser.

**Fix.** None has been tried yet.

**Test.** None yet.
