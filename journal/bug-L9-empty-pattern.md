# L9: an empty pattern failed a crawl's whole queue

A space and Enter in the dashboard's field, or `fairshare set ID --exclude "$UNSET"`, sent the empty pattern. That matches every URL, and excluded URLs do not come back.

The API now answers 422 to any pattern that matches everything because it can be empty, which includes a stray `|` or `?`. That holds for `include` too, where such a slip would crawl the whole web.
Whoever means every URL writes `.*`. Patterns that are stored already are left as they are.

**Test:** `TestNoSlipOfAKeyMakesAPatternForEverything`. **Cost:** none.

**Checked independently:** the same slip got through beside an anchor or `.*`, as in `(jpg|png|)$`, and is now refused too. `^`, `.` and `^.*$` say what they mean, and are accepted. Schedules' runs and retries do not check stored patterns again.
