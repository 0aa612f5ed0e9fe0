# 487. A members' page that is named like a switch is saved as a redirect to the front page

Status: partly mended
Still wrong: A members' page that is both named and labelled like a switch of the language is saved as a redirect, with a warning, if the site gives strangers a session and sends them back.

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** `/docs/language/de` saved as a 302, without a warning.

**Cause.** The fix for 441 took any redirect to `/` for a switch's.

**Fix.** A switch must set a cookie that can remember a stranger's choice, which a bare flag or a bot filter's id cannot. Without one, such a link is asked for again with the session.
A new session alone no longer counts, unless the label is a language. With both it may be either, and nothing that a stranger can ask tells which: a switch whose effect only members see answers every stranger's request as the page does. Only the user's session would show it, and by then a switch has changed the account. So the session is held back, and the crawl warns.

**Cost.** A switch under a doubtful name that sets nothing for a stranger, or only an id under no telling label, gets the session at the crawl's end. Others warn `session_not_sent`.

**Test.** `TestAPageThatSendsStrangersToTheFrontIsNoSwitch` in `internal/worker/pipeline`. `lab/bugs/scripts/capture/487-page_greets_strangers.py` shows the rest.
