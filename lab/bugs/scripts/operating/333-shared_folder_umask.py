#!/usr/bin/env python3
"""In a folder of mode 2770, a worker with the umask 077 commits pages that no other user's node can read.

Promises: docs/operating.md ("Give it the mode 2770 if several users share it"), CHANGELOG ("Users of one group can share a folder"), B1.
Trigger: the coordinator and the worker are two users of the folder's group, and the worker has the umask 077, as hardened systems do.
Control: the same with the umask 022.
Cause: store/folder.go, write, leaves a file's mode to the umask, although folderdirs.go, makeDir, sets directories' "whatever the umask".
"""
from _ops import *

rig.start()
serve_site()
program = shutil.copy(rig.BIN, rig.path("fairshare"))


def crawl(name, port, umask):
    c = Nodes(name, port, program=program)
    os.makedirs(c.folder)
    for folder in c.dir, c.folder:
        os.chown(folder, 0, 2000)
        os.chmod(folder, 0o2770)
    for user, mask, argv in ((2001, 0o022, ["coordinator", "--listen", c.peers["c1"]]), (2002, umask, ["worker", "--join", c.peers["c1"], "--memory", "256MiB", *rig.LOCAL])):
        rig.spawn([program, *argv, "--name", f"n{user}", "--data", f"{c.dir}/{user}", "--store", c.store], f"{name}/{user}.log", {"FAIRSHARE_TOKEN": SECRET}, user=user, group=2000, extra_groups=[], umask=mask)
    assert rig.until(c.ready, 60), c.logs()
    done = c.finish(c.submit("http://site.test/"))
    return done["state"], done["progress"]["saved"], len(c.download(done["id"]) or [])


assert crawl("control", 7700, 0o022) == ("finished", 21, 21), "the control failed"
state, saved, pages = crawl("c", 7710, 0o077)
rig.verdict(pages < 21, f"the crawl is {state} with {saved} saved, and {pages} can be downloaded (control: 21)")
