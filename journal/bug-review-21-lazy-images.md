# review 21: some lazy images were not fetched

**How it showed.** A review found it. The API's page promises that any `data-` attribute with the path of an image is an embed. But these were left out, with no warning:
- `data-original`, `data-lazy-src` and the other names that we know, on an element that is no image, video or frame, such as `<div data-original=/a.jpg>`. An unknown name was followed there.
- `data-src` on a link or a table's cell, as galleries have it.
- All but the first of an element's other attributes, as in `<img data-thumb=/t.jpg data-large=/l.jpg>`.
- `data-original` or `data-lazy-src` behind a flag such as `data-lazy=true`.

**The cause.** The rule for any name saw only the names that had no rule of their own, and kept one value for an element. Several of the known names also shared one place, in which the first won.

**The first fix.** The rule saw every `data-` attribute, and kept up to eight for an element. `data-original` and its like got a second place, which only a value that looked like a URL could take.

**Test.** `TestEveryDataAttributeWithThePathOfAnImageIsAnEmbed` in `web/links`. A crawl of a page with the first and the third case saved one of its three images, and now saves all.

**The cost.** A crawl fetches every size of an image that an element names, where it fetched one. The scanner's speed was not measured again.

**Checked independently.** The test fails without the fix. The fix as first written had three faults of its own, which are mended.
Those mends were checked independently in turn: the tests fail with each undone, nine hostile documents took linear time, and a million random elements went through this scanner and that of ffef108.
- It read the first value of `data-lazy` and its like again for each later one. One element with a long value and many repeats took 1.9 s at 256 KiB and 21 s at 1 MiB, where it had taken 8 ms, and a page may have 16 MiB. Now each value is judged only when it is met. `TestHostileDocumentsTakeLinearTime` has the case.
- It fetched `data-srcset="/a.jpg?w=400 400w, /a.jpg?w=800 800w"` on a `div` as one URL, and likewise `data-original="url(/a.jpg?v=1)"`, since the query hid the rest. Neither counts as the path of an image now.
  The second check found that this lost a single image with white space after it, if its attribute's name ended in `srcset`. And a set under another name, such as `data-bgset="/a.jpg?v=1 180w, /b.jpg?v=1 360w"`,
  was still fetched as one URL, as in ffef108. Both are mended: a value with a width or a density is no image's path, whatever its name (`TestASetOfImagesIsToldFromOneByItsValue`). The third check is below.
- It lost two images that were found before: `data-src` behind eight other images, and a URL whose slashes are character references, before a flag.

## A later fix: any number of them

**How it showed.** A ninth such attribute of one element was not followed. For the same reason, that a tag had a fixed number of places, these were lost too unless they were the path of an image:
a third URL under `data-original` and its like, a second under `data-bg` and its like, and `data-lazy-srcset` beside `data-srcset`.

**The fix.** A tag keeps none of its data attributes, only where the first that may be followed begins. Once the tag is known to be whole, it is read again from there, and `lazySyntax` judges each attribute by itself.
That takes no memory, and no byte is read more than twice in a scan.

**Tests.** `TestAnyNumberOfDataAttributesOfOneElementAreEmbeds` has up to 524,288 images on one element, and bounds what is allocated. `TestEveryDataAttributeWithThePathOfAnImageIsAnEmbed` has the other cases.
Three of its cases had stated the bound, the order that it caused, and that a second srcset is ignored, and now state the opposite.
Once, a million random documents went through the old scanner and the new. No URL was lost.

**The cost.** One element of 16 MiB with 1.2 million images took 0.3 s and 4 MiB, and one of 1 MiB took 20 ms. A page of Python's manual took 55 µs, against 54 (medians of five runs, which ranged from 52 to 69).
An attribute that a tag repeats is followed each time, although a browser sees only the first.
An element whose only attribute of interest is a `data-srcset` that holds no URL no longer counts as something to see, when we judge whether a page needs a browser.

**Checked independently.** The tests fail without this fix, and without the rule on widths and densities. 600,000 random elements went through this scanner, the one before it and that of ffef108.
The second reading lost no URL, and 18 hostile documents took linear time, at most 0.8 s for 15 MiB. The three changed cases and the changed comparison with the tokenizer are as strict as before.
On two million random pieces of markup, the scanner and the tokenizer disagreed only where the name of a data attribute occurred twice. The check found these faults, whose mends nobody else has checked:
- The rule on widths lost a single image whose path began like one (`400w,300h/a.jpg`), or had one after a non-breaking space. Now only a word after ASCII white space counts.
- A colour or a gradient under `data-bg` and its like, such as `rgba(0,0,0,.5)`, was fetched as a URL, and an image behind the gradient was lost. That was so in ffef108 for an element's first such attribute, and had now spread to the others.
  A value that begins with `rgb(`, `rgba(`, `hsl(`, `hsla(`, `linear-gradient(` or `radial-gradient(` and ends in a parenthesis is now read as CSS (`TestALazyBackgroundThatIsCSSIsNoURL`).
- No test failed if the second reading did not skip a slash between attributes, or if `data-srcset=auto` was followed. Both have a case now.

The rule on widths has a price. `data-a="/a.jpg?text=Zoom 2x"`, with a bare space, cannot be told from a set of one image, and is no longer followed (`TestAnImageWhoseQueryEndsLikeASetIsAnEmbed`, expected to fail). We kept the rule, since without it every such set is fetched as one made-up URL.
