# 4301. Sign out ends nothing

Status: mended

**Found by** an independent check of the dashboard.

**Showed as** two tabs that were signed in again after *Sign out* and Back, and as a reader whose new tab was the admin who had chosen to stay signed in.

**Cause.** A tab that shows another site missed the message, and handed its token on. The server was never told. A token in local storage outlived later sign-ins.

**Fix.** `POST /v1/sign-out` ends a sign-in's token. What a tab keeps counts only in the browser's present generation: see [430](../430-one-user-in-a-browser.md).

**Cost.** The links that a sign-in has made end when its user signs out. The next sign-in in that browser asks for a password.

**Test.** `TestSigningOutEndsASignInAndLeavesNoTabAToken` and `TestABrowsersNextUserNeverGetsTheLastOnesRole` in `internal/coordinator/dashboard`, in Chromium. `TestSigningOutEndsOnlyTheTokenOfThatSignIn` in `internal/coordinator/server/signin`.
