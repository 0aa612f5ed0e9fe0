# 933. Behind a TCP balancer, a command's repeats stay on the coordinator that answers 503

Status: mended

**Found by** an independent check of the clients.

**Showed as** follows. Behind a TCP balancer, a command that gets a 503 repeats on the same kept-alive connection for 8 s and exits 5: every third command, while two coordinators serve.

**Cause.** `Client.send` (api/client/client.go) keeps the connection, and `adviceFor` (server/problem.go) does not close it.

**Fix.** The client closes its idle connections before it repeats a call.

**Cost.** A handshake for each repeat.

**Test.** `TestARepeatTakesANewConnection` in `internal/api/client`.
