#!/usr/bin/env python3
"""One renderer that is cut off from the store stops all rendering, although a healthy one stands idle.

Promises: M3 (a renderer's work moves elsewhere within seconds), R11, M28 (no metric or alert shows it).
Trigger: two renderers. The packets of r2 to the store are dropped, while it still reaches the coordinators.
Control: r2 is killed instead, and the same crawl of 20 pages ends in seconds.
Cause: renderer/renderer.go, Announce, says nothing of the store. partition/rendering/calls.go, Review, picks live[rand.N] without regard to
failures or queues, so a crawl's 16 open pages all end up in r2's queue, where each holds the browser's turn for 15 s and more.
"""
from _render import *

rig.start(browser=True)
PAGES = 20
serve_scripted(PAGES)
c = Rendering("c", 7700, store=rig.S3().url).start()
c.renderer("r1")


def crawl(host, fault):
    c.renderer("r2")
    fault()
    began, id = time.time(), c.submit(f"http://{host}/", render="all")
    return c.finish(id, 75)["state"], c.pictures(id), round(time.time() - began)


control = crawl("control.test", lambda: c.stop("r2", how=signal.SIGKILL))
assert control[:2] == ("finished", PAGES) and control[2] < 35, control
state, pictures, took = crawl("news.test", lambda: cut("meta skgid 1002 tcp dport 9000 drop"))
load = [(r["name"], r["busy"], r["waiting"]) for r in c.call("GET", "/v1/cluster")["renderers"]]
rig.verdict(state != "finished" or pictures < PAGES, f"after {took} s the crawl is {state} with {pictures} of {PAGES} pictures (control: all in {control[2]} s); busy and waiting: {load}")
