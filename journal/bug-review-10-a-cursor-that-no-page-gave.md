# review 10: a list with a wrong cursor left out old crawls

**How it showed.** The check of [review 7](bug-review-7-wasapi-before-a-time.md) found it. `GET /v1/crawls` with a `cursor` such as `zzz`, or the first nine characters of an id,
listed the crawls below that while they were in the ledger or the cache. After a restart the answer was a 200 with no crawls and no next page.

**The cause.** It is that of review 7: the store is listed only from a whole id, and any other cursor silently passed it over.

**The fix.** Such a cursor gets 422, as WASAPI's does. The catalog now gets no bound but a whole id.

**Test.** `TestACursorThatNoPageGaveIsRefused` in `coordinator/server`.

**The cost.** A client that made up a cursor, or sent `null` for the first page, gets an error.

**Checked independently,** by reading. Every `next` of this list is a whole id, also in f72ae09 and ffef108, whose ids have the same form. The client and the dashboard send no other cursor. Nothing was found.
