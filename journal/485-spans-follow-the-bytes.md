# 485. Spans follow the bytes, and not the borrowers

A *span* is a run of a crawl's records in one object. Each costs an upload, a proof of the store, and at least one read by a sealer.
A borrower that is told to hurry stored up to ten a second. So a crawl of 8 parts on 64 workers made 300 spans a second for 730 pages, and [stood still](bugs/4512-a-divided-crawl-stands-still.md) after three minutes.

## The roofline
The aim is 25,000 pages a second, or 175 MB. If each of 64 parts writes one object a second, that is 2.6 spans for 1,000 pages. At the aim's rate for each worker, ecf4331f made 6.3 when calm, and 39 when hurried.

## Options
An independent check built the first two as prototypes. It ran each three times for 240 s on three cores, with a store in which one request in five takes 50 ms longer or more.

| | pages saved, thousands | longest stall, s | the store's requests for 1,000 pages |
|---|---|---|---|
| ecf4331f | 134; 129; 122 | 30; 56; 79, all unended | 1,029; 1,083; 1,131 |
| **borrowers give small batches to the holder** | 230; 223; 219 | 0; 0; 0 | 134; 131; 129 |
| files end at 2,000 spans, and many sealers start | 166; 172; 161 | 18; 15; 18 | 1,238; 1,364; 1,235 |
| the index's lines come with the commit | not built: the root's log would grow with the pages | | |
| each part seals its own records | not built: the archive's order and offsets would change | | |

## The design
A borrower whose batch has up to 1 MiB puts the records into its exchange, beside their results. The holder adds them to its next commit, as if it had fetched them.

**Exactly once needs nothing new.** The holder applies an exchange only when its sequence is new, and takes records and results in that one step. If the loan has ended, it takes neither. The planted bug `repeated-records` takes them from a repeat too.

| bound | why | beyond it |
|---|---|---|
| 256 KiB of records in an exchange | It must arrive within its timeout of 1 s, also at 2 Mbit/s. | The rest go in the next exchanges. A larger page is stored by the borrower. |
| 1 MiB that waits in a borrower | A slow link or holder must not hold the pages back. | The borrower stores its batch. |
| 8 MiB in the holder's next commit, and room in its memory | One holder must not carry a whole giant's bytes. | Its replies say so, and borrowers store their batches. |

The prototype put up to 8 MiB into an exchange, and stopped after one that had taken 150 ms. On a poor link the first batch could then end every loan. On full cores, where exchanges are slow, the small spans would have come back.
It also charged the holder's memory again for each repeat.

The records have no checksum of their own on that way, since all calls between nodes use TLS.

## What it costs a holder
`one-giant` is a fast crawl that is not divided. Its 16 workers had three cores of a shared machine, so each borrower had too little for an extent, which is the worst case. These are three runs of 30 s in turn, with the seeds 81 to 83.

| | ecf4331f | 59220bbf | with this change |
|---|---|---|---|
| pages saved, thousands | 82; 85; 97 | 83; 84; 87 | 87; 89; 77 |
| pages a second, from 10 s on | 2,594; 2,906; 3,886 | 3,176; 3,364; 3,094 | 2,952; 3,027; 2,587 |
| pages per CPU-second | 1,125; 1,219; 1,387 | 1,140; 1,166; 1,158 | 1,233; 1,232; 1,055 |
| the busiest worker, % of a core | 40; 35; 38 | 38; 38; 40 | 35; 38; 34 |
| the largest worker, MiB | 203; 197; 216 | 209; 202; 212 | 247; 241; 265 |

The holder needs about 45 MiB more, and no more CPU that we could see. **Whether the crawl is slower needs a quiet machine to decide.** It saved as many pages, but its rate from 10 s on was 7% to 16% below that of 59220bbf.
With 8 workers on five very busy cores, 59220bbf saved 3,768, 4,266 and 3,896 pages a second, and this change 3,533, 3,999 and 5,234.
We did not measure the holder's network. It receives at most about 8 MiB for each commit, and uploads as much.

`many-borrowers` stood still from 180 s to 285 s with ecf4331f, and again after that. With this change and [the next](486-sealing-without-rounds.md) it saved 310,058 pages in five minutes, and passed its audit.
