# 108. A late change without a key undoes a newer one

Status: a limit

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** 8 of 10 private collections that became public when a frozen coordinator woke.

**Cause.** The handler raced with net/http's noticing that the client had gone.

**Fix.** Each decision asks the kernel whether the client has closed its connection, and looks at the call's deadline itself. A decision from before the freeze meets a conflict, and is made again. A cut or a proxy can hide that a client has given up. So a change without a key is also refused once the kernel has had it for 10 s, apart from its wait for its tenant's turn. Uploads and retries are exempt, since they only add. For a shorter delay, or one before the machine, only a key helps.

That rest cannot be mended. One user suspends a crawl, resumes it and suspends it again. Another only suspends and resumes it, but a proxy delivers the first call once more. The coordinators get the same bytes at the same times, so no rule serves both. Refusing calls without a key would refuse every plain `curl`, and a limit on a call's age needs a time that HTTP clients do not send.

**Cost.** Two system calls for each change. Other systems than Linux still rely on net/http.

**Test.** `TestAChangeIsMadeOnlyWhileItsClientWaitsAndItsTermsHold` in `internal/ledger`, and `TestAChangeWithoutAKeyIsGivenUpByTheTimeOfItsArrivalAndNotOfItsReading` in `internal/coordinator/server`.
