# 1932. A replayed page shows another picture as if it were another size

Status: mended

**Found by** an independent check.

**Showed as** `/cars/w123/front.png` in the place of `/cars/w124/front.png`, and `shoe.png?size=42` in that of `?size=44`, where the second was not saved.

**Cause.** A number after `w`, `h` or `size` was always believed.

**Fix.** A saved picture that is both wider and higher than its URL says shows that the number is no size. A picture that is smaller shows nothing, since services do not enlarge. The cost is one read of each saved size, and no stand-in from a server that ignores its `?w=`.

**Test.** `TestANumberIsNoSizeIfThePictureIsLargerThanThat` in `internal/coordinator/public`.
