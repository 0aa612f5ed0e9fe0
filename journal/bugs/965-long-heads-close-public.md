# 965. Behind nginx, a long head closes the public archive

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** 502 for a page with a Content-Security-Policy of 5 KB or a Thai slug of 112 letters, and after three visits for every reader.

**Cause.** nginx has 4 KB for a head by default, and takes a longer one for a failure of the coordinator. We copied up to 16 KiB of a site's fields, and Memento's `Link` has the URL four times.

**Fix.** The answer to a request with `X-Forwarded-For` loses its longest optional fields until it fits.

**Cost.** Behind a proxy, readers lack those fields. A redirect to a URL of over about 3,500 bytes cannot be shortened, and needs a larger buffer.

**Test.** `TestAHeadFitsIntoAProxysBufferAndKeepsWhatItCan` in `internal/coordinator/public`.
