# 55. Links that are only written out, and responses without an end

Small sites that were rebuilt from archivists' public reports lost content at 2d4cedb, nearly always without a warning: behind menus, handlers, plug-ins, PDFs, a seed's
refresh and an inner `nofollow`. A sitemap of 37.7 MB gave 22,266 of its 50,000 URLs. A radio stream held its host's one connection, and would have for 12 hours.

## Strings in handlers
Until now no URL was guessed. The other extreme is to fetch every string with a slash, which would send `Europe/Paris`, every analytics path and `vote('/poll?id=3')` to the site.
We go by two signs: the string's looks, and what is done with it (`web/links/written.go`). What goes to `location` or `window.open` is a URL whatever it looks like.
A known extension is enough unless the function sounds as if it acts. Without one, the function must sound as if it shows something. A handler that asks, posts or submits is left alone.
These lists are guesses, and were tried on no sample of the real web. A string that is joined to another is skipped, except in a menu, whose handler's prefix and suffix are put round each value.

A seed's refresh is reported as a redirect, so the scope widens by the code that was there. So are frames that are all that a seed shows, if they are of one other host.
The risk is a seed that is only a video's player, which would take in the whole platform. URLs that say `embed` or `player` are therefore left as embeds.

## PDFs
pdfcpu is well kept, is under Apache-2.0, and has limits for streams and depth. We measured its reader of whole files, with every object resolved, against passing the
file by once and giving pdfcpu only the objects that mention a link. These are single runs on a busy machine. The manuals are from Debian's `r-doc-pdf` and `debian-reference-en`.

| file | the whole reader: time, memory kept | one object at a time: time, all that it allocated |
|---|---|---|
| R-exts.pdf, 1.1 MB | 31 ms, 4.8 MiB | 7 ms, 2.6 MiB |
| debian-reference.en.pdf, 1.3 MB | 106 ms, 14 MiB | 55 ms, 17 MiB |
| fullrefman.pdf, 6.5 MB | 655 ms, 83 MiB | 78 ms, 40 MiB |
| 32 KB that hold three million empty dictionaries | 1,103 ms, **206 MiB** | 57 ms, 64 MiB, and it says that it was cut short |

The second keeps one object and one stream of at most 4 MiB, so it won. In ten manuals it missed none of the 3,868 URLs that qpdf lists for their pages.
Its price was encryption, which shows only in the trailer. The objects that matter are now kept, up to 1 MiB, and make a small file that pdfcpu's reader decrypts.
It also reports links of a file's older revisions, and none that is only printed as text. A child process with a limit on memory, and PDFium in WebAssembly, were not tried.

## Sitemaps
A list of over 16 MiB is searched in pieces of 256 KiB, each cut at its last start tag, up to 64 MiB. Raising the bound for all documents would have been one line, but each heavy workspace would then need four times the memory.

## What is live
HTTP does not say, and a recording that is sent slowly looks like a station. So the time that a response without a length gets depends on how much its header says (`web/fetch/live.go`).
One bound for all would either cut exports that take minutes, or give each of a station's streams as long. The 20 s for a certain stream are less than the 30 s after which the gate may cut a request and have it begun again.
`go test ./internal/web/fetch -run Live` has the cases.

## A style sheet without an encoding
We had assumed that Chromium reads such a sheet as UTF-8 if it is valid. Chromium 156, given four pages and three sheets that named no encoding, never looked at the sheet:

| the page | its sheets were read in |
|---|---|
| ASCII, or UTF-8 | windows-1252 |
| Russian in windows-1251; Japanese in Shift_JIS | that encoding, which its detector made out |

So such a page now hands down windows-1252. Our old guess is followed too, since it names the file that exists. For the second row any detector but Chromium's own would
differ from it, so those pages are rendered as if they had a script. Without a renderer such a name can still be missed.
