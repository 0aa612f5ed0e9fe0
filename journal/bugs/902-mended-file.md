# 902. A mended file is never imported

Status: mended

**Found by** an independent check of the clients.

**Fix.** An upload's key is made from its content, which costs one more reading.

**Test.** There is no Go test yet.
