#!/usr/bin/env python3
"""A seed forwards every visitor once its counter's POST has ended. Control: it does not wait for that."""
from _capture import *
rig.start(browser=True)
WAYS = {"control.test": "; leave()", "waits.test": ".finally(leave)"}


def answer(r):
    if r.host == "new.test":
        return TEXT + "<a href=/story>story</a>"
    if r.path == "/":
        return TEXT + "<script>const leave = () => location = 'http://ne' + 'w.test/'; fetch('/api/event', {method: 'POST', body: '{}'})%s</script>" % WAYS[r.host]


Web(answer)
cluster = rig.Cluster()
saved = {host: "http://new.test/story" in crawl(cluster, f"http://{host}/").saved for host in WAYS}
assert saved["control.test"], "the control failed"
rig.verdict(not saved["waits.test"], f"the new site was crawled: {saved}")
