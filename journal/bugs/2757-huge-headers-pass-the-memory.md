# 2757. Slow responses with huge headers take a worker past its memory

Status: mended

**Found by** an independent check with real processes.

**Showed as** peaks of 541 MiB by HTTP/2 and 546 by HTTP/1.1, on a worker of 512 MiB whose 500 slots all held slow files with headers of 240 KB. b210c05 reached 526 and 540 MiB.

**Cause.** A slot has 512 KiB for its response. The response's buffer could take all of that, beside a copy of the header. Under HTTP/2 the decoder kept a third copy.

**Fix.** A response with a header of over 64 KiB goes on in a file, with a small buffer. Its HTTP/2 connection drops the decoder, and is not used again. The second alone did not help: 570 and 589 MiB. [Entry 310](../310-a-check-of-connections.md) has the peaks with both.

**Cost.** A file, and a handshake, for each such response.

**Test.** `TestAResponseWithAHugeHeaderGoesOnInAFile` and `TestAConnectionKeepsNoDecoderAfterAHugeHeader` in `internal/web/fetch`.
