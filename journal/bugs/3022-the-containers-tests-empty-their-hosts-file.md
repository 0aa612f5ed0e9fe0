# 3022. The tests of the containers could lose a worker to an empty hosts file

Status: mended

**Found by** an independent check, which read the tests. It never happened in 30 plain runs. With a pause of 300 ms put in at the place, both tests failed.

**Cause.** Each start of a container emptied `/etc/hosts`, and then wrote it again. A worker that had just been started could read it in between. That worker found no coordinator and exited, and the tests restart nothing.

**Fix.** The new text is written over the old one, which it begins like.

**Test.** With the same pauses, both tests of `deploy` now pass.
