# 433. Another size of a picture needs evidence

## The problem
[176](176-a-picture-in-another-size.md) took a name's form for proof. So replay showed `sale-300x250.png` for `sale-728x90.png` (bug 4412). A missing picture is the right answer there.

## What counts
These were weighed by reading. The last two were built.

| evidence | outcome |
|---|---|
| The crawl notes which URLs its scripts made from the window | Stored archives and imports would have none. |
| The page names both URLs anywhere | A page with both banners does that. |
| **One element lists both, in `src` and `srcset`** | Chosen. The sources of a `picture` do not count together, since they are often different drawings. |
| **The saved width follows from the crawl's window** | Chosen. |

Pages subtract margins from the window, round it up, and divide it into columns. But 1200, 640 and 320 are also common fixed widths, as in `social-1200x628.png` and `strip-320x50.png`. So the two URLs must also have the same height or shape. Only the window's very width, in a folder or a query, needs no more. That proved [too strict](bugs/5206-pictures-that-follow-the-window-are-lost.md).

The viewer tells the server which page asks, in `X-Proxy-Referer`. That also works for imports, whose index does not name the page.

## Tests that were replaced
Three tests in `othersize_test.go` asserted the old rule.

- `logo.png` stood for `logo-300x200.png` and for `logo.png?w=300&dpr=1.5`. Both must now be 404.
- The tests of bare numbers, and of pictures that are larger than their number, had no page. They now have a page that lists each pair, and demand the same answers. So their refusals still come from the checks that they name.
