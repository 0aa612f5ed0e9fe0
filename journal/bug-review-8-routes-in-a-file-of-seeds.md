# review 8: a short file of seeds lost its routes

**How it showed.** A review found it. `fairshare crawl http://a.test/#/two` kept the route, but the same line in the file of `--seeds` became `http://a.test/`, without a word.
Only a seed list is meant to lose its routes, and a short file is not sent as one.

**The cause.** Normalising drops a fragment, and the route was put back only for arguments.

**The fix.** It is put back where both are parsed (`parseTypedSeed`). A long file and `add-seeds` still make a seed list, which has no routes.

**Test.** `TestAShortFileOfSeedsKeepsTheirRoutes` in `cli`.

**The cost.** None.

**Checked independently.** The test fails without the fix. By reading, a seed list still drops its routes, since the coordinator parses it again.
Routes now count towards the 512 KiB beyond which a file is sent as a seed list, so a file close to that size can become one.
