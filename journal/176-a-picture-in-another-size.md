# 176. A picture is replayed in the nearest saved size

## The problem
Some site builders put the width of the reader's window into a picture's URL. The crawl's window is 1280 pixels wide. In an independent check, a reader with that width got 4 of 4 pictures, and one with 1920 got none. No crawl can save every width.

## Which URLs are one picture
| option | outcome |
|---|---|
| any URL that differs only in numbers | Not built. `/photo/17.jpg` would be shown for `/photo/18.jpg`. |
| only where the saved picture really has the number as its width | Sound, but services scale by the screen's density, never enlarge, or answer in AVIF, which we cannot read. |
| **forms that say "size", and proof for bare numbers** | Chosen. |

The forms are those of image services and of `srcset`: `w_800`, `?width=800`, `-800x600`, `-800w`, `@2x`, `800px-`, `=s800` and IIIF's size. A first draft also took `w123` and `x100` anywhere, which are cars and cameras in a file's name. They now count only in a folder's name.

A bare number counts only if every saved sibling bears it out. In a gallery whose pictures are all 800 wide, `?id=800` does, but `?id=799` does not, so neither stands for `?id=801`.

The stand-in must be a whole picture with status 200. Only the viewer gets it, for an embed that has no capture of its own. A block of any size that is found hides the picture, since whoever took one size down meant the picture.

## Finding the sizes
A size can come early in a URL, as in `/w_800/a.jpg`, so all of a site's pictures lie between two sizes of one picture in the index. A scan would have to stop long before it found them. The search instead leaps from each distinct size to the next, and looks for the rest of the URL below each. It ends after 1,000 leaps, which its reader pays for. A site with several hundred distinct sizes before the picture's name can therefore still miss one.

## What stays
A WACZ, pywb and a crawl's own *View* do not pass through our replay, and get no other size.
