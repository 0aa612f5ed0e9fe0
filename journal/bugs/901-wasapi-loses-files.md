# 901. An import by WASAPI loses files

Status: partly mended
Still wrong: Importing a list again after its import has ended doubles its captures.

**Found by** an independent check of the clients.

**Fix.** A failed file is tried at fresh locations, an outage pauses the import, and a list whose count is off is read again.

**Test.** There is no Go test yet.
