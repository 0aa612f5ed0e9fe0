# 217. One extractor of text, and PDFs

**The problem.** `pagetext` and `cookies` each had a tokenizer beside the link scanner. Extraction was most of the cost of indexing, and PDFs had no text.

## HTML
The link scanner now collects the text (`links/shown.go`), and both tokenizers are gone. On 11,062 pages of manuals the old and the new code gave the same text for every page. The old code took 0.59 ms for a page, and the new code 0.35 ms, in one run on a busy machine.

`novelty`'s sketcher stays. It takes raw text from the same scanner, and running crawls have stored its hashes.

## A part of a page
Cascadia tries every ancestor for each space in a selector, so `x div div div …` takes exponential time, and cannot be interrupted. A `Part` cuts the selector at its spaces, and walks down the tree once. A property test compares the result with cascadia's. `~`, `:has`, `:contains` and `:matches` are refused, since each can search the page again for every element.

## PDFs
PDFium runs as WebAssembly in a child process, with a fresh instance for each PDF. No library in pure Go was measured.

| | |
|---|---|
| starting the child | 3.4 s |
| a PDF of one empty page | 13 ms |
| a PDF with 112 KB of text | 0.7 s |
| a PDF with 490 KB of text | 6.5 s |

- One child for each tenant would pay for the start each time. So tenants share a child, and each tenant has one PDF in it at a time.
- A job reads its PDFs one by one. With 16 in hand, hostile PDFs could keep a worker's runner for eight minutes.
- go-pdfium 1.22 would raise the Go version that the project needs, so we use 1.21.6.
- The limit of 30 s is on the clock. On an overloaded worker, a long PDF can so get a shorter text than it got before.
- The child's CPU and memory are bounded, but are not charged to the tenant.

## Not built
The text that scripts build is not stored. That needs a new kind of record, which every reader of an archive's index must then pass over.
