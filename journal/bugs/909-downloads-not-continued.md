# 909. Downloads are not continued

Status: open
Still wrong: Downloads are not continued, or do not begin at once.

**Found by** an independent check of the clients.

**Showed as** follows. Downloads are not continued, or do not begin at once.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
