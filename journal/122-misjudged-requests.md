# 122. Ask for the whole page first, and other requests that were misjudged

## A fragment in place of a page
Since scripts' headers go with their requests, a page that a script asked for with `X-Requested-With` was saved as a fragment, and a later link to it changed nothing. A review showed that. Only the last option was built.

| option | why not |
|---|---|
| fetch it again when a link turns up | only that mends every case, but the archive would have the URL twice, against the first promise |
| ask again without the header whenever the answer is a fragment | it doubles the requests of every such site |
| never send the header | some sites refuse a script's URL without it |
| **hold the header back, and send it if the site gives no page** | chosen |

That applies only if the headers say nothing but that a script asks. We left out URLs that are named for scripts, and the later pages of a list: a common recipe answers those with JSON for a script and HTML for a visitor, and the script would stop.
So those can still be saved as the script got them. A script that pastes the answer into its page replays with a whole page there.

## Smaller faults
| fault | what was done |
|---|---|
| a button's `onclick="location=..."` was withheld by the browser, and followed by the search for links | that search leaves a button to the browser if it hands a program a number, and no word says that it shows something. Leaving all would cost old sites their menus |
| consent was reported by GET | a notice's request is a report if its answer is read as text and never shown, or if it is named for consent. The page still gets a decoy, so what it loads next is found |
| `get_and_bump` passed for a read | an unknown word after "and" or "then" may be a verb |
| base64 fell into words too short to be hidden | it is replaced whole, in each of its escaped spellings |
| a new tracking parameter made an old article new | the collection is also asked without the well-known ones, and public links do the same. A record for each alias would have made `keep_days` keep every run |
| a trap's last pages lost their trails when they were read again | the tracker keeps the trails of the pages that have lost links |
| a manifest named 180,000 segments that gave 404 | after 500 in a row of one track, one in 64 is asked for until one is served. That took 3,337 requests and 111 s, in one run. The others fail with a warning, since a trap's rules drop no queued URL |
