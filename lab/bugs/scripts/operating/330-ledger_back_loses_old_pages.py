#!/usr/bin/env python3
"""The guide's recipe for a bad pair of changes under ledger/ "takes the ledger back by up to a minute", but loses pages that were saved long before.

Promises: M21, M17, B17 (E16 admits only the last minute). Unlike 303, the snapshot is sound, and the restore succeeds.
Trigger: a crawl that is too fast to be repacked (over 64 KiB a second) ends and is sealed, and its packs are collected. Both copies of the .changes object that has its end go bad, and all disks are lost.
The operator deletes them and those after them. The restored head names packs that are gone, and the sealed file, which is whole, is ignored.
Control: the same restore, from a copy of the store without that damage.
Cause: coordinator/upkeep/collect.go deletes a pack as soon as the store has witnessed that no head needs it, so no earlier state of the ledger is whole.
This follows the guide's present words, so a fix that changes the recipe must change it too.
"""
from _ops import *

rig.start()
serve_site(6000)
c = Nodes("c", 7700).start()
for i in range(500):  # A ledger of some MB, like a real one, gets a snapshot only every few minutes.
    c.call("POST", "/v1/collections", {"name": f"c{i}", "metadata": {"description": words(i, 1500)}})
c.stop()
c.start()
id = c.submit("http://site.test/", politeness={"delay_ms": 35})
time.sleep(125)  # Its first packs are then older than --gc-grace.
saved = c.get(id)["progress"]["saved"]
objects = lambda: sorted(glob.glob(c.folder + "/ledger/*/*.*"))
last, packs = objects()[-1], sorted(glob.glob(c.folder + "/data/*/*"))
c.call("POST", f"/v1/crawls/{id}/cancel")
assert rig.until(lambda: c.files(id), 30)
began = time.time()
rig.until(lambda: time.time() - began > 17 and not os.path.exists(packs[0]), 40)
back = time.time() - began
c.stop(how=signal.SIGKILL)
shutil.copytree(c.folder, rig.path("copy"))
c.empty_directories()
c.start(restore=True)
assert len(c.download(id)) >= saved, "the control failed"
c.stop(how=signal.SIGKILL)
shutil.rmtree(c.folder)
shutil.copytree(rig.path("copy"), c.folder)
doomed = [name for name in objects() if name > last]
assert not any(".snapshot" in name for name in doomed), "a snapshot was made meanwhile; run it again"
for name in doomed:
    os.remove(name)
c.empty_directories()
c.start(restore=True)
time.sleep(15)
crawl, pages = c.get(id), len(c.download(id) or c.download(id, "?skip_damaged=true") or [])
rig.verdict(pages < saved - 60, f"the ledger went back by {back:.0f} s, to when {saved} pages had been saved in 125 s; {pages} can be downloaded, and the crawl is {crawl['state']} {crawl.get('reason')}")
