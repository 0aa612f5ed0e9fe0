# 848. Leads on cookies of a second seed, repeated POSTs, zcrypto and forms

Status: refuted

**Found by** reading the code, and an independent check of the fixes for 401 to 406.

**Showed as** four leads, none of which is a fault today.

- *Embeds at a second seed's site get its Lax cookies.* Pictures and frames of another site do not. A script at one seed's host that asks another's does, [on purpose](844-api-at-another-domain.md), and so does a redirect's target.
- *A POST that gets 500 is sent three times.* Only one that reads is. One that may change a site is sent once.
- *Secrets can go over zcrypto's connections.* They do so only after the signature has been checked, and the chain too, by `crypto/x509`.
- *A form with the method GET that a script submits is no longer followed.* The manual has always said that no form is submitted, and nothing tells a menu of years from a confirmation. The crawl warns `not_captured`, and the changelog now says so.

**Test.** `TestAHostGetsItsOwnCookieOnlyOnTheWaysThatItsUserMeant` in `internal/web/signin`, `TestAPostThatMayChangeASiteIsSentOnceAlthoughItGetsAnError` in `internal/renderer`, and `TestUnderDHEHeadersGoOnlyToTheOwnerOfAValidCertificate` in `internal/web/fetch`.
