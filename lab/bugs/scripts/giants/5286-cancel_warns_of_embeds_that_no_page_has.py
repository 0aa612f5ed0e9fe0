#!/usr/bin/env python3
"""A large crawl that is cancelled just after it was reopened warns of thousands of lacking embeds, although no page has any.

The promise: the warnings' counts are exact (C4); that of embeds_not_fetched "can include a few embeds that were saved as links" (docs/limits.md).
The trigger: a divided crawl with 400 links a page loses a worker, and is cancelled seconds later. It depends on timing, so an exit of 0 proves little.
The control: a cancel alone.
The cause (read): after Open, guessEmbeds (frontier/backlog.go) counts every link of a stored block as an embed, and unfinished() publishes that guess.
"""
from _giants import *
import random
rig.start()
U = lambda i: "http://d%d.test/%x/%d" % (i % 500, i * 0x9e3779b97f4a7c15f39cc0605cedc835 % 2**128, i)
serve(lambda h, p, _: html(h + p, map(U, random.Random(h + p).sample(range(3000000), 400))))
c = Cluster("--slots", "32", workers=4)


def trial(gap):
    id = c.crawl(["http://d%d.test/" % i for i in range(500)], True, scope={"skip_traps": False}, politeness={"delay_ms": 0, "robots": "ignore"})
    act = lambda what: c.must("POST", "/v1/crawls/%s/%s" % (id, what))
    assert rig.until(lambda: c.get(id)["progress"]["saved"] > 1200, 60)
    if gap is not None:
        c.signal(c.parts(id)[-1]["worker"]) if gap > 1 else (act("suspend"), act("resume"))
        time.sleep(gap)
    act("cancel")
    assert rig.until(lambda: c.get(id)["state"] == "cancelled", 60)
    time.sleep(2)
    print(gap, brief(crawl := c.get(id)))
    return sum(w["count"] for w in crawl.get("warnings") or [] if w["code"] == "embeds_not_fetched")


control, counts = trial(None), [trial(gap) for gap in (0.3, 1.1, 3.5)]
rig.verdict(any(counts), "the crawls warn of %s lacking embeds, and the control of %d" % (counts, control))
