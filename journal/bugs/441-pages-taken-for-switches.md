# 441. Pages that are named like a switch are saved signed out

Status: mended

**Found by** an independent check of the fixes for sessions.

**Showed as** teasers for `/files/lang.pdf`, `/docs/lang`, `/docs/language/de`, `/select/store` and a cursor in `/?cur=2`. Format 8 saved them whole.

**Cause.** `cookies.OnlySwitches` goes by a path's end or a parameter's name, whatever the extension or the value, and such a link gets nothing of the session.

**Fix.** A file is never a switch, and a parameter is one only if its value is a language or a currency. A link that is only named like one, such as `/docs/language/de`, is first asked for signed out. Unless that sends its visitor back, it is asked for again with the session. Links that can hardly be anything else, such as `/lang/cy`, `/setlang?id=2` and a page's own `?lang=cy`, still go signed out, with a warning. [487](487-page-named-like-switch.md) corrects this.

**Cost.** One more request for each such page. A switch under a doubtful name that answers a stranger with a page or a form for signing in now gets the session.

**Test.** `TestOnlyASwitchOfTheLanguageGoesWithoutTheUsersSession` in `internal/worker/pipeline`.
