# 751. A collision of hashes makes a calendar of a catalogue

Status: mended

**Found by** the recorded check, on seed 71312, before its first fault.

**Showed as** a crawl of numbered pages that dropped nine links in ten from its 10,029th page on, and finished without them. A replay of its pages, in their order, did the same.

**Cause.** That URLs of one shape belong to a calendar was noted among the marks, which keep 31 bits of each key. One of the crawl's 130,000 other marks had the same bits. Each page of that shape then renewed the note, so it never went.
A crawl of millions of real pages makes so many marks that this becomes likely.

**Fix.** The note lies among the scores, which keep whole keys. The replay now drops no link. Where other marks collide, they let a link through, or misjudge single pages.

**Cost.** A crawl that runs through the upgrade forgets such a note, and learns it again from the pages that it has queued or at the calendar's next turn of a year.

**Test.** `TestNoMarkThatCollidesMakesACalendarOfACatalogue` in `internal/web/novelty`.
