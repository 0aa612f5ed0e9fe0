# 1933. A page of www2 is replayed for the same path at www

Status: mended

**Found by** an independent check.

**Showed as** the body of `http://www2.a.test/old` under the links for `www.a.test` and `www3.a.test`. Likewise, a search for `q=a%2Bb` got the results of `q=a+b`.

**Cause.** Spellings were compared by the host of a key, which drops `www` with any digits. A query was unescaped without regard to the plus that stands for a space.

**Fix.** Only `www.` itself is a spelling, and a plus in a query is a space. The other hosts get the 404 that offers the capture. Blocks still cover them all.

**Test.** `TestAURLNeverGetsTheBodyOfAnotherButIsOfferedIt` in `internal/coordinator/public`.

`TestManyCapturesOfAURLAreListedByPeriods` took 300 such hosts for one URL. It now has 300 versions of one URL, and asserts the same.
