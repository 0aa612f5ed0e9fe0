# 969. The viewer garbles addresses on pages that are not in UTF-8

Status: a limit

On pages that are not in UTF-8, ReplayWeb.page does not find pictures and links with other letters than ASCII's in their addresses, although they are saved. [docs/limits.md](../../docs/limits.md#other-tools) says so.

**Found by** an independent check of clients and connectors.

**Showed as** a broken `/Grüße.png` on a page in ISO-8859-1, in View and by its link to cite, although the picture is saved. Other old charsets do the same.

**Cause.** ReplayWeb.page 2.5.3 decodes the bytes of every address as UTF-8 while it rewrites a page, so the letters are lost before we are asked.

**Fix.** None yet. For links to cite we could recode the page, but its scripts, style sheets and queries inherit its charset, and would then be wrong. View reads the WACZ without us.

**Cost.** None.

**Test.** None, since the fault lies in the viewer.
