# 311. Changing the secret ends the wrong tokens, and can lose a needed secret

Status: open
Still wrong: Changing the secret ends tokens for pywb and spares the operator's named ones, and `up` passes on only the last old secret.

**Found by** an independent check of the operator's tools.

**Showed as** described above.

**Cause.** Read tokens are signed with the secret itself, named ones are not tied to it, and coordinators take one old secret.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None in Go yet.
