# 963. Behind nginx, refused or repeated uploads close the API

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** 502 for 364 of another tenant's 476 calls while an import of six files of 100 MiB was repeated. Three uploads with a wrong token did it too.

**Cause.** The coordinator answered early and closed with unread bytes, which is a reset. `net/http` lingers first, but not for a client that has asked for the close, as nginx does. nginx marked each coordinator as failed in turn.

**Fix.** After any call with a body, a connection is closed for writing first, and for reading up to 5 s later. Reading all of the body would have let strangers spend our CPU.

**Cost.** Such a connection keeps its place in the lobby for up to 5 s.

**Test.** `TestAClientThatIsStillSendingHasTimeToReadItsRefusal` in `internal/coordinator/server`.
