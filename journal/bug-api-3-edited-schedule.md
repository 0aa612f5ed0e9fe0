# api 3: after a lost answer, the dashboard dropped an edit to a schedule

The dialog kept one `Idempotency-Key` for as long as it was open. If the first answer was lost, and the user changed the time and pressed again, the API returned the first schedule, and the dialog closed as if the change were made.

The key now stays only while the request does, as for a new crawl. The list that follows shows both schedules.

**Test:** `TestScheduleThatIsEditedAfterALostAnswerIsMadeAsEdited`. **Cost:** none.
