# 506. An empty calendar with a file for each month never ends

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** a crawl that still ran at 10,000 URLs.

**Cause.** `judgeFile` counts any file with new bytes as a find.

**Fix.** A file of up to 256 KiB that a barren page links to is known by what it holds, without its years and clocks: the streams of a PDF, the members of a sheet, or else its bytes (`novelty/printouts.go`). Paying less for each file was rejected, since a chain of days with a real issue each looks the same from outside.

**Cost.** Such files are unpacked, up to 1 MiB each. One that draws its date, or writes it in the codes of an embedded font, is new as a picture is.

**Test.** `TestAnEmptyCalendarEndsAlthoughEachMonthHasAFile` in `internal/web/novelty`.
