#!/usr/bin/env python3
"""A crawl that begins while the only renderer reboots silently lacks all that scripts load, if the reboot takes over a minute.

Promises: R11, M3, B15, R9, C30; docs/operating.md says that if renderers are lost "some pages are rendered again", and the reference that a crawl
waits embed_wait_s (600) for one. The admitted E31 is about a cluster without a renderer. There is no warning, and a retry gets 409.
Trigger: the renderer is away for 70 s, and the crawl is submitted after 8 s. (A cut between it and the leader does the same.)
Control: with an outage of 15 s, a like crawl waits and is whole.
Cause: coordinator/leader/renderers.go, noteRenderers, forgets after renderersMemory (1 min) that the cluster has renderers. partition/rendering/calls.go,
Review, then abandons the waiting pages, queue.go, offer, drops each further one, and warnUnrendered says nothing, since the crawl was never "served".
"""
from _render import *

rig.start(browser=True)
PAGES = 10
serve_scripted(PAGES)
c = Rendering("c", 7700).start()
c.renderer("r1")


def crawl(host, outage):
    time.sleep(2)
    c.stop("r1", how=signal.SIGKILL)
    time.sleep(8)
    id = c.submit(f"http://{host}/")
    time.sleep(outage - 8)
    c.renderer("r1")
    assert c.finish(id, 90)["state"] == "finished"
    return id, c.pictures(id)


assert crawl("control.test", 15)[1] == PAGES, "the control failed"
id, pictures = crawl("news.test", 70)
rig.verdict(pictures < PAGES, f"{pictures} of {PAGES} pictures (control: all); warnings: {c.warnings(id)}; a retry gets {c.raw('POST', f'/v1/crawls/{id}/retry', {})[0]}")
