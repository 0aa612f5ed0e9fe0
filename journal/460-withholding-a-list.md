# 460. The imports of one list are withheld together

One request with `Authorization` can be the only sign that a crawl's hundred files were made signed in. One import reads them all before any is public. Parts and repeats each read only some, and published the rest ([5124](bugs/5124-parts-publish-a-signed-in-list.md)).

## Options
Only the last was built.

| option | why not |
|---|---|
| A part waits for the others before it finishes. | It holds a place among the running crawls, for which another part may be queued. |
| The ledger pauses a part that is done. | Clients take a pause for a failure. |
| The part that finds the sign marks the others. | A part that has ended is public until then, which can be days. |
| The collection's index hides a part until all have ended. | A finished import would have no captures, also for its owner. |
| **A part that ends early is withheld, and the last one settles all.** | |

## The design
The transaction that ends an import looks at its *siblings*, the other imports of that list in that collection. If any has a sign, it marks all. Otherwise it sets `awaits_list` if one has not ended, or clears that on all. An import stays in the ledger for as long as a sibling has not ended.

A repeat also takes the sign from the imports whose files it passes over, since those may have left the ledger.

An import that has finished the whole list is never marked later. A sign in a file that the list has gained says nothing about the earlier files, and their links may have been cited.

## What is left
- The ledger knows only the parts that have been made. One that ends before the next is submitted is public until a sibling with a sign ends, and stays so if it has left the ledger by then. Waiting for all `parts` would withhold for ever the import of someone who wants one part.
- A cancel ends the wait, as the cancel of one import publishes what that has read.
- If the last part is moved to another collection before it ends, or two are cancelled by one transaction, the others stay withheld until an admin releases them.
