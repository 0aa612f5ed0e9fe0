# 172. Links wait for the seed list

Status: open
Still wrong: No link is fetched until the seed list is read, at 12,000 to 31,000 seeds a second for one holder. Nor is an embed, unless the crawl is near `max_pages`.

**Found by** the project's own measurements, before format 9. It was not measured again.

**Showed as** those rates, in the national crawl ([entry 114](../114-the-design-target-again.md)).

**Cause.** The seeds are the scope, so no link can be judged before all are read ([entry 34](../34-millions-of-seeds.md)). One holder does that, and lends every visit.

**Fix.** A long list now [divides its crawl](../272-how-many-parts-and-when-to-split.md), so one holder no longer lends every visit. Each part reads the whole list, and takes only its own seeds. In `BenchmarkReadList` that costs 3.3 µs for each seed with 4 parts and 1.3 µs with 16, against 11 µs. Links still wait for the list. Embeds need no scope, and pass the list once `max_pages` has no room left but theirs ([666](666-small-crawl-waits-for-its-list.md)). To let them always pass would record a listed picture or frame as another seed's embed, and its own seed would show nothing in the report.

**Test.** `TestAnEmbedDoesNotWaitForTheRestOfTheLists` in `internal/partition/frontier` is expected to fail. No test asserts the rates.
