# 115. A late copy, and a new holder's quick probes

## Two leaders thin one crawl
A test of deleting failed by chance: a thinned crawl had its 339 bytes in the store twice. By our reading, a deposed leader's copy had landed after its successor had listed the folder. Nothing would ever have deleted it.

| option | |
|---|---|
| The search for strays deletes every copy that the record does not name | It could take one that is about to be named |
| A leader deletes its own copy if its change fails | It cannot know whether the change will still land, and it may be dead |
| Name a copy by its content | Equal copies become one. But a name could be garbage, and later needed again |
| **Name it by its content, and by the size of what it was made from** | Each thinning leaves fewer bytes, so a copy of a larger crawl that is not named never will be, however stale the record that we read |

## Quick probes twice
A site that was down got nine requests from one worker, and nine from the next. The pauses begin at 50 ms, and the first worker had not committed its failures.
Noting each failure at the gate would cost a call for each, and fail in the same faults. Now a holder that meets trouble before it has saved a page begins at a second.
We first went by whether the host had answered this holder. That also slowed hosts which had merely left memory, in crawls without any fault.

## The judge of commits
The fault tests' judge raised a false alarm in about one run of 350, when a new epoch overtook a commit that was still open. It now lets such a commit have landed before the epoch.
That allows slightly more orders than before. It was checked independently, and still catches the planted bug of unfenced commits.

## Half a pack
`TestContractOfDamage/unsealed_pages/halved` failed once, since a page that it meant to damage was sealed. By our reading, that page lay in the half of its pack that was left. The cut now always reaches the pages that are judged.
