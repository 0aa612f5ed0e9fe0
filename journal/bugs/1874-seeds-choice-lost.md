# 1874. A seed's choice of language is lost

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** English pages under a Welsh seed. ASP.NET's `c%3Dcy%7Cuic%3Dcy` was not sent, and a seed such as `/cymraeg` that leads on to the front page gave no warning.

**Cause.** Percent escapes made a setting look like an id. The warning went only by the seed's query or a language's code.

**Fix.** Values are judged without their escapes. A seed that gives out an id and leads on to the front page warns `cookies_forgotten`.

**Test.** `TestAValueOfPlainWordsIsNoID` in `internal/web/cookies`, and `TestASeedThatStartsASessionAndLeadsToTheFrontPageIsWarnedOf` in `internal/partition`.
