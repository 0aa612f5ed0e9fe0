# 2756. A busy worker lets a site swap four times as many answers

Status: mended

**Found by** an independent check, with `lab/cost/compare fast`.

**Showed as** 10.8 and 11.2 later requests on the connection of an average request, where b210c05 had 2.7 and 2.8. Each of those gets another's answer if the site falls one answer behind and drops what it owes ([510](510-answers-of-others.md)).

**Cause.** Since [entry 295](../295-early-commits-and-the-collector.md), responses that waited for the CPU no longer ended an HTTP/1.1 connection.

**Fix.** They do so again, but still ask for no early commit. The figure is now 2.9 and 2.8, beside 2.9 and 2.7.

**Cost.** A busy worker's connection carries 2.2 URLs again, where it carried 7. [Entry 310](../310-a-check-of-connections.md) has the CPU.

**Test.** `TestResponsesThatWaitForTheCPUKeepConnectionsShort` in `internal/worker/pipeline`. `lab/cost/compare` prints the figure as `swaps_per_fault`.
