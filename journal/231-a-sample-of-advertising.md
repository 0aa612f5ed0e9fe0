# A sample of advertising

## The problem
An advertisement's URL differs on each page, so every page found something new, and `auto` rendered all pages. That cost 254 CPU-seconds for 136 pages of WordPress, which take 14 without advertising.

## The design
`ads` is `sample`, `all` or `none`. The holder decides which pages get advertising, since it alone sees all of a crawl's pages. `Terms.IsAdvertising` judges a request, for the holder (links in a page's text) and for the renderer (requests of scripts).

- **To the browser, advertising is merely out of scope.** It gets whatever the archive has, and never waits for the rest. To block the servers' scripts would save more CPU. But a page may call such a script before it loads its own content, and replay does have the script.
- **A site's places are taken by the first pages that are rendered, or that name an advertising server.** A page that could have no advertising takes none.
- **The sample is not committed.** A new holder takes three more pages of each site.
- **Workers have the operator's list,** and send it with each job. So a renderer cannot disagree with a holder.
- **The list** has about a hundred domains that serve nothing else. Tag managers and consent services are left off. A host with the label `adserver` or `adservice` counts too, as many self-hosted servers have such names. That rule is also what matches the made-up server of `lab/sites/heavy`, so the figures hold only for sites whose advertising comes from listed servers.

A seed is rendered for its advertising even if its class is closed, provided that the class has called advertising servers.

[The figures](230-a-crawl-learns-once.md#figures) are with those of the lessons.
