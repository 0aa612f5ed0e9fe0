# 903. A download replaces a good archive, or is cut short

Status: partly mended
Still wrong: A cut answer may look whole to a proxy that speaks HTTP/1.0 over TLS.

**Found by** an independent check of the clients.

**Fix.** An unfinished crawl is put beside another archive, links with originals have a version, and a cut HTTP/1.0 answer ends in a reset.

**Test.** There is no Go test yet.
