# 406. Forms are submitted in the user's name

Status: mended

**Found by** an independent check of capture.

**Showed as** five submissions by GET.

**Cause.** A form's navigation passed for a link.

**Fix.** Each document gets the policy `form-action 'none'`, and the crawl warns `not_captured`.

**Cost.** Pages that only a form leads to are missed.

**Test.** `TestNoFormIsSubmittedHoweverAPageGoesAboutIt` in `internal/renderer/browser`.
