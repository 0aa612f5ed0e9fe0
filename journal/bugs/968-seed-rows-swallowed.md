# 968. Seed files lose rows without a note

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** one seed for forty URLs that commas join, and 38 of 40 after the note `"Best" news`. `-H @FILE` also refused a byte order mark and empty lines.

**Cause.** A separator in a path always passed for the URL's own. A quote counted as open only if it had swallowed a row with several cells.

**Fix.** Both files are refused with their line and the remedy. A file of headers is decoded like one of seeds. Bug [421](421-space-after-a-quote.md) has further stray quotes.

**Cost.** A URL whose path has `,http://` must be in quotes. Behind a `?` that is still read as part of the URL, since parameters do list URLs.

**Test.** The refusals in `internal/crawl/seedfile`, and `TestAFileOfHeadersMayHaveAByteOrderMarkAndEmptyLines` in `internal/cli`.
