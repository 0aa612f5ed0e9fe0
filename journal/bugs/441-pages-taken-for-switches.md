# 441. Pages that are named like a switch are saved signed out

Status: open
Still wrong: A signed-in crawl saves links such as `/files/lang.pdf` or `?cur=2` signed out, with the warning `session_not_sent`.

**Found by** an independent check of the fixes for sessions.

**Showed as** teasers for `/files/lang.pdf`, `/docs/lang`, `/docs/language/de`, `/select/store` and a cursor in `/?cur=2`. Format 8 saved them whole.

**Cause.** `cookies.OnlySwitches` goes by a path's end or a parameter's name, whatever the extension or the value, and such a link gets nothing of the session.

**Fix.** None has been tried yet.
