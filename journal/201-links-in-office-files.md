# 201. Links in books and office files

## The problem
A page that only an EPUB or an Office file linked to was not found, and nothing warned (bug 1995).

## Options
| | result |
|---|---|
| Package `zip` on the body in memory | Not built. A presentation with films has hundreds of MiB, and a workspace has 16 |
| Package `zip` on the spool | Not built. It reads at any offset, and a body that is chunked or encoded can be read only from its start |
| **Go from one member's header to the next** | Chosen. The file passes by once, in the workspace and the turns that a PDF gets. The search needs two buffers and one inflater |

A header need not state its member's size. The next header is then found by its four bytes of magic. A picture has those bytes by chance once in 4 GiB, and the worst result is a needless warning.

No format is parsed as XML. One rule serves all: an `href`, `src` or external `Target` that leaves the file is a link, and so is the target of a `HYPERLINK`. Word spreads such a field over several elements, which are joined first. The older files of Word, Excel and PowerPoint are searched for URLs in UTF-16 and in Excel's formulas, and RTF for its fields.

## The bound
Only members with text are unpacked, up to 128 MiB in all. Each member counts as 1 KiB more, each tag as 8 bytes more, and a tag that is matched counts five times. Beyond that the crawl warns `search_cut_short`. So a very large spreadsheet can warn although it has no link.

## Not done
- An encrypted book, and a file of today's Office with a password, only warn. An older file with a password does not even that.
- In the older files, a relative link is not found, nor one that is cut by the end of a sector that lies apart from the next.
- The tests build their files. Files from python-pptx, XlsxWriter, odfpy and EbookLib were tried once, and a sheet of a million cells took 0.35 s. No file from Word itself was tried.
