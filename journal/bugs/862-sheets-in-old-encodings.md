# 862. A style sheet in an undeclared old encoding loses files

Status: mended

**Found by** our own comparison with Chromium ([55](../55-links-that-are-only-written-out.md)).

**Showed as** a missing `фон.png`, which a sheet in windows-1251 named.

**Cause.** The sheet was read in windows-1252 or Shift_JIS. Only a renderer knew better, and only if the page was in the same encoding.

**Fix.** If a sheet is not UTF-8, nothing names another encoding, and it has a reference that is not ASCII, it is read in 17 old encodings. Each reading of a name that could be words is fetched. A detector was not tried: the name is often all the text that there is.

**Cost.** A few requests that get 404 for each such name. Such a sheet of over 1 MiB gives `search_cut_short` instead.

**Test.** `TestASheetInAnUndeclaredOldEncodingGivesTheNameThatItsAuthorWrote`.
