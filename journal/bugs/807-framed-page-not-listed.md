# 807. A saved page is missing from the lists of pages

Status: open
Still wrong: A page that is also shown in a frame is saved, but can be missing from the lists of pages, the text and the search.

**Found by** an independent check of the known issues.

**Showed as** a WACZ whose list of pages lacked a page that it held.

**Cause.** By reading, a URL that is first met as an embed is not taken for a page later.

**Fix.** None has been tried yet.

**Test.** None in Go yet. See `known/wacz_lacks_framed_page.py`.
