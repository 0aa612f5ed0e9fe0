#!/usr/bin/env python3
"""One article of ten shows a newcomer only its first lines. It is no sample, so the crawl saves the teaser and does not warn.

Trigger: the seventh article needs a session that has seen the front page. Control: no article does.
"""
from _capture import *


def rare_teaser(web, host, trigger):
    urls, known = ["/articles/" + word(i) for i in range(10)], set()
    def answer(r):
        sid = r.headers.get("Cookie") or "SID=" + uuid.uuid4().hex
        if r.path == "/":
            known.add(sid)
        is_teaser = trigger and r.path == urls[6] and sid not in known
        return 200, {**HTML, "Set-Cookie": sid + "; Path=/"}, page(r.path, links(urls) + prose((r.path, "more"), 20 if is_teaser else 200))
    for url in ["/"] + urls:
        web.add(host, url, answer)
    return {"http://" + host + url: prose((url, "more"), 200) for url in urls}


judge(rare_teaser)
