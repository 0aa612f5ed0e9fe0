# 461. Labels for borrowed answers

A collection's download has responses without their requests, so an import took the answer to a POST for the page ([5120](bugs/5120-posts-become-pages.md)).

## Options
Only the last was built.

| option | why not |
|---|---|
| Copy the request too. | No index says where it lies. In an import it may be 64 records away, and a download's size must follow from the index. |
| Make a request up. | The index has a digest and a query, and not the body. A request must also name its response's id, which only the record has. |
| Let an import believe the WACZ's index. | That lacks the body's digest, and a WARC with `--originals` has no index. |
| **Put a `metadata` record before the answer, with what the index says.** | |

The label follows from the entry alone, so every coordinator makes the same bytes, and sizes need no read. An import applies it only to the very next record, and only if that has its URL. It can say nothing that a request could not.

Other tools do not know labels. They have the WACZ's index, which names each method.
