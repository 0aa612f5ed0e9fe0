# 278. A name is written in the page, and a cursor is not

## The problem
A page may name its operations by digests: `{"id": "9f86d0"}` reads, and `{"id": "a777b"}` counts a view. We took every word with a digit for a value.
So all such POSTs shared one tripwire, and the first decided for the rest ([2403](bugs/2403-counter-hides-a-read.md)). After three reads the digest also passed for a cursor, and the counter went untested ([2402](bugs/2402-counter-after-three-digests.md)).

## What we do
**Calls share a tripwire only if they differ in numbers alone.** That costs no load, since all tripwires of a load are judged together. Digits within a word no longer matter to it.

**A word that the page has got by GET is no cursor.** Somebody had to tell the page the names of its operations, in a script, in the document or in a file of data. A list gets its cursors from its own answers, or computes them.
Scripts that a window has kept from an earlier page cause no request, so `written.go` reads them from the archive. That happens only once a call would be spared for its cursor.

## What lost
None of these was built.

| option | why it lost |
|---|---|
| test every call whose words are new | A list with a cursor would cost a load for each batch |
| spare calls with the same stack | A library that sends from a promise gives all calls one stack |
| drop the three values of [entry 244](244-which-calls-are-batches.md), and ask only where a word came from | A list's answer may name the counter's action, and one proven call would then let the counter through |
| fetch the real answer when the page touches the tripwire | A proxy cannot turn into an array or a text afterwards |

So the second rule is one more condition, and replaces none.

## The cost
- A list whose POSTs name ids that its document lists takes a load for each batch, as in format 12.
- A list that takes any text for a page, and numbers its pages as `p1`, `p2`, is now stopped by the bound of 100 queries, and not by its second tripwire.

## What is left
A counter still passes after three reads if its digest is computed, or comes in the answer to a POST. So it does if the digest is only in a kept script of an inner frame, or of a page whose calls are synchronous. A tripwire for each call would tell them all from batches, so [bug 2402](bugs/2402-counter-after-three-digests.md) stays open.
