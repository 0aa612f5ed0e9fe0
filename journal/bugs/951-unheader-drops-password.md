# 951. `schedule set --unheader` also removes a seed's password

Status: mended

**Found by** an independent check of the clients.

**Showed as** runs that got 401, after a schedule's last own header was removed with exit code 0.

**Cause.** Empty headers end all passwords, and the API had no way to say that only the passwords stay.

**Fix.** A change of a schedule may send a password back as it is shown, and the command line does. It refuses an `--unheader` of a password that would have no effect.

**Test.** `TestASchedulesPasswordGoesOnlyWhenItIsNamed` in `internal/cli`.
