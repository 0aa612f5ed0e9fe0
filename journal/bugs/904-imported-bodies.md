# 904. Imported bodies are cut or mislabelled

Status: open
Still wrong: Imported bodies are served cut short or mislabelled.

**Found by** an independent check of the clients.

**Showed as** follows. Imported bodies are served cut short or mislabelled.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
