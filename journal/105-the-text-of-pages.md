# 105. The text of pages

Libraries expect full-text search, and the viewer could search only titles. We export text, and leave the engine outside.

Text is made when it is asked for. Making it at capture would cost every crawl CPU and room: Python's manual has 11.8 MB of text for a WARC of under 9 MB.
So it is the one output that reads records, sixteen at a time, in its tenant's turns. Revisits are resolved. `x/net/html` finds the tokens.
The encoding is decided by `web/links`, so that a text and its title agree.

`/text` of that manual's 526 pages took 4.3 to 4.7 s on three shared cores, since laying it out and sending it each read all pages. A text of over 100 URLs is therefore sent at once, in one pass. A WACZ with text still takes two.

In ReplayWeb.page 2.5.3, a search of Python's tutorial for "fibonacci" found three pages with `--text`, and none without:

    python3 -m http.server 8098 -b 127.0.0.1 -d /usr/share/doc/python3.11/html &
    fairshare crawl http://docs.test/tutorial/ --scope prefix --delay 0s --connect-to '*.test=127.0.0.1:8098' --text -o x.wacz

PDFs have no text yet, and neither has what scripts add to a page.
