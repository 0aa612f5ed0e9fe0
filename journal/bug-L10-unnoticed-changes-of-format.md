# L10: nothing noticed a change in the frontier's encodings, or fields that an older node drops

Nodes of different formats refuse each other, but only if someone has raised `wire.Format`. No loss had come of these gaps yet.

**The frontier's encodings** are written by hand, and its tests read only what the same code had written. A change to both sides passed, and would have made every stored frontier unreadable, or forgotten what it had seen.
- `TestFrontiersOfEarlierReleasesAreReadExactly` opens frontiers that f72ae09 and format 6 wrote, small and spilled. Each must give exactly its pending URLs, and still know those that were done.
- `TestWhoeverChangesAFrontiersEncodingHasDecidedOnItsNumber` fails when the code or the constants of those encodings change, as the test for the `.proto` files does.

We changed `hostBits`, and swapped an entry's depth and seed in both the writer and the reader. Both tests failed each time.

**Unknown fields.** A holder writes each position and checkpoint afresh, and looked for unknown fields only in parts of the log. A coordinator dropped those of a head at its next change.
A log or a position with an unknown field at any depth is now refused, which is no damage: the crawl waits for the newer release. A head keeps its own.
The tests are `TestACrawlWithFieldsOfANewerReleaseIsNotOpened` and `TestAChangedHeadKeepsAllItsFieldsAndThoseOfANewerRelease`.

**The cost.** No format changed. The number of a field that goes must be reserved, or old logs would pass for newer ones.

**Checked independently.** No stored message has lost a field since f72ae09, so none of its logs can pass for a newer one. The two tests of unknown fields fail without their fixes.
