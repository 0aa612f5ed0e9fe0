# review 21: some lazy images were not fetched

**How it showed.** A review found it. The API's page promises that any `data-` attribute with the path of an image is an embed. But these were left out, with no warning:
- `data-original`, `data-lazy-src` and the other names that we know, on an element that is no image, video or frame, such as `<div data-original=/a.jpg>`. An unknown name was followed there.
- `data-src` on a link or a table's cell, as galleries have it.
- All but the first of an element's other attributes, as in `<img data-thumb=/t.jpg data-large=/l.jpg>`.
- `data-original` or `data-lazy-src` behind a flag such as `data-lazy=true`.

**The cause.** The rule for any name saw only the names that had no rule of their own, and kept one value for an element. Several of the known names also shared one place, in which the first won.

**The fix.** The rule now sees every `data-` attribute, and keeps up to eight for an element. `data-original` and its like have a second place, which only a value that looks like a URL can take.

**Test.** `TestEveryDataAttributeWithThePathOfAnImageIsAnEmbed` in `web/links`. A crawl of a page with the first and the third case saved one of its three images, and now saves all.

**The cost.** A crawl fetches every size of an image that an element names, where it fetched one. The scanner's speed was not measured again.

**Checked independently.** The test fails without the fix. The fix as first written had three faults of its own, which are mended.
Those mends were checked independently in turn: the tests fail with each undone, nine hostile documents took linear time, and a million random elements went through this scanner and that of ffef108.
- It read the first value of `data-lazy` and its like again for each later one. One element with a long value and many repeats took 1.9 s at 256 KiB and 21 s at 1 MiB, where it had taken 8 ms, and a page may have 16 MiB. Now each value is judged only when it is met. `TestHostileDocumentsTakeLinearTime` has the case.
- It fetched `data-srcset="/a.jpg?w=400 400w, /a.jpg?w=800 800w"` on a `div` as one URL, and likewise `data-original="url(/a.jpg?v=1)"`, since the query hid the rest. Neither counts as the path of an image now.
  The second check found that this lost a single image with white space after it, if its attribute's name ended in `srcset`. And a set under another name, such as `data-bgset="/a.jpg?v=1 180w, /b.jpg?v=1 360w"`,
  was still fetched as one URL, as in ffef108. Both are mended: a value with a width or a density is no image's path, whatever its name (`TestASetOfImagesIsToldFromOneByItsValue`). Nobody else has checked that.
- It lost two images that were found before: `data-src` behind eight other images, and a URL whose slashes are character references, before a flag.

**What stays open.** A ninth such attribute of one element is not followed (`TestAnyNumberOfDataAttributesOfOneElementAreEmbeds`, expected to fail). The bound keeps a tag's state at a fixed size, and no fix without it has been tried.
