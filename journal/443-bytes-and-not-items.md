# 443. Frames, rows and PDFs count by what they take

## The problem
Three kinds of work were counted in items whose size a stranger chooses (bugs [4702](bugs/4702-tiny-frames-starve-a-worker.md) and [4704](bugs/4704-indexing-passes-a-workers-memory.md)). All figures are from four cores of a shared machine, and those before are the finder's.

| case | before | after |
|---|---|---|
| Another tenant's pages, beside 40 sites that send empty CONTINUATION frames | 14% to 19% | 100% |
| The same, beside bodies in frames of one byte | 14% to 19% | 100% |
| A worker of 512 MiB and its child, with three PDFs that unpack to 300 MiB | 1,900 MiB | 256 MiB |
| The same, with one plain PDF | 370 MiB | 328 MiB |
| A worker of 512 MiB that merges 1,200 texts of 1 MB | 646 MiB | 293 MiB |

## Small pieces of a response
| option | verdict |
|---|---|
| Refuse a response whose pieces are too small | A page that is flushed word by word would be lost |
| Parse in a seat of the bulkhead | A read blocks, and would keep the seat while the site is silent |
| Time the reads | Their time is mostly waiting, and Go has no clock of a goroutine's CPU |
| Count 1 µs for a read and 10 µs for a reply, less 1 µs for each 256 bytes | Chosen. An ordinary page owes nothing, so it never waits in the middle |

The count is taken both above and beneath HTTP/2. So it also covers small TLS records, small packets, and PINGs between single bytes.

## PDFs
PDFium's memory is now one mapping that grows in place. Only one instance at a time may pass 32 MiB, so the child's size has a bound that does not grow with its lanes.

We first meant to reserve that whole bound for as long as the child lives. That is half of a worker of 512 MiB, for ten idle minutes, while the child usually has 40 MiB.
So the worker looks at the child's real size five times a second. It takes that off its crawls' allowances and off the garbage collector's limit.

We had guessed that compiling PDFium took 370 MiB because of its four threads. With one thread it took 322 MiB and twice as long. 246 MiB are the compiler's live heap, so that part stays open.
