# 3021. A user name at the provider could be the name of someone else

Status: mended

**Found by** an independent check, with three coordinators as processes.

**Showed as** three wrong results, for people without a verified e-mail address:

- A curator with the user name `Ada` deleted a seed list of the named token `Ada`.
- A reader whose user name was an admin's address signed in ten times, which ended that admin's token.
- A person with the user name `operator` had a token of that name, which is what the audit trail shows.

**Cause.** The claim `preferred_username` became the token's name. OpenID Connect does not promise that it is unique, and many providers let people choose it. But the name decides whose seed list or sign-in something is.

**Fix.** A user name gets eight digits of the subject's digest. Nobody chooses their own subject.

**Test.** `TestAUserNameGivesNobodyTheNameOfAnother` in `internal/coordinator/server/signin`.
