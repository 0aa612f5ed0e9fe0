# H11: a worker whose uploads only trickled was never barred

**How it showed.** At 8 KB a second a worker's commits took minutes, and it kept its crawls.

**Cause.** A long upload may just be a large one, so a probe decides whether the store fails. That probe has one byte, and got through at once.

**Fix.** While an upload has run for over 8 s, the worker also stores one byte and then 64 KiB. If those take 4 s longer, it reports the store as failing until they no longer do, and the leader bars it if the others are well.
A store that is swamped or away is slow for the one byte too, and gets no larger probe.

**Test.** `TestUploadsThatOnlyTrickleCountAsFailing` in `internal/worker/health`.

**Cost.** 64 KiB every 2 s from a worker that has a long upload running, which garbage collection removes.
