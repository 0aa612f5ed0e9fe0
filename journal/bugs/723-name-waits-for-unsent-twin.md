# 723. A name of a page waits for another that is not being fetched

Status: mended

**Found by** the recorded check, as a breach of row 145 on seed 71346.

**Showed as** a host that got no request for 5 s, and then one for each of two names of the same page.

**Cause.** A name counted as being fetched once it had been chosen for a visit. If it was then kept back, or returned unsent, another name could get before it in the queue.
That one held the whole host up for it, until its patience ran out and both went into one visit.

**Fix.** A name that is kept back or returned no longer counts. One that has run out of patience takes the other's place, so that one waits in turn.
The check also wants the first name to be the one that is fetched. The manual does not promise that, and it was another in one of eleven later runs.

**Cost.** None.

**Test.** `TestNoNameWaitsForAnotherThatIsNotBeingFetched` in `internal/partition`.
