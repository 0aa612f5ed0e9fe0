# Which calls are a list's batches

## The problem
A decoy or a tripwire costs a load, so [a long list](209-long-lists.md) must be spared them. The first rule spared every call with the shape of a batch.
An independent check built six pages with a counter of views at the list's own URL, as WordPress has with `admin-ajax.php`. 67821301 sent none of the counters, and that rule sent all six ([bug 2330](bugs/2330-counter-sent-as-a-batch.md)).

## The options
None of the losers was built.

| a call is spared if | why it lost |
|---|---|
| only its numbers are new | A list with an opaque cursor would cost a load for each batch |
| its new words follow a name such as `cursor` | That is one more list of words, and sites have other names |
| its new words were in the last answer | An answer's markup may name the counter's action too, and some pages compute their cursors |
| **each new word stands in a place where three proven calls had different words** | chosen. It costs a list with a cursor up to three loads more, once |

Numbers can name an action too, as in `?m=1` and `?m=2`. So a pager is spared nothing while a refused call fits its pattern. Such a list costs a load for each batch, as it did in format 12.

## What is left
A page that reads with three POSTs which differ only in a digest makes that digest a cursor. A fourth, which only counts, is then sent. Format 12 sent it too if the page asked for all of them at once, but not if the page asked in turn ([bug 2402](bugs/2402-counter-after-three-digests.md)). [Entry 278](278-a-name-is-written-and-a-cursor-is-not.md) mends that.
