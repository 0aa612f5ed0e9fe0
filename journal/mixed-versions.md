# Nodes whose formats differ refuse each other

The guide said that formats only gain fields, and described a rolling upgrade. That was checked independently, from 3023e40 to 68d2a15,
during `lab run bad-week`, with two workers left on the old version.

- **Saved pages were lost.** A crawl went from a new holder to an old one, and packs that its archive named were then collected. The new
  holder had logged where it had moved some spans (324481a). The old one ignored that field, so its next checkpoint named the
  originals again, which the collector had rightly given up. The same run on either version alone lost nothing.
- **URLs were given up** as if robots.txt forbade them, probably because its rules travel in a new form (3f3528b).

Gaining a field is harmless only if ignoring it is. We do not test releases against each other, so we no longer claim that they mix.

A number in the lease would have kept old workers out, but not old coordinators, whose collector reads the same logs. So the number
(`wire.Format`) goes into the derivation of the [nodes' key](node-security.md). That covers every connection, and versions
that were built before there was a check. The price is that such a node looks like one with a wrong token, so its log names both causes.

Stopping everything works. We ran two minutes of `garbage` (with `--seal-age=60s --seal-size=20MiB`) on 3023e40, killed all nine nodes after 40 s, started them on cd44cd3, and went on
with its random faults. The audit passed, with 70,521 pages. `FAIRSHARE_TEST_OLD=PROGRAM go test ./lab/e2e -run Operating/upgrade` makes an orderly stop.

## Going back
Stopping everything and starting an older release would lose pages in the same way. So each coordinator writes the number into its guard's record,
which it saves before it first votes, and refuses a record with a higher one. Workers need no check, as they cannot join without a coordinator.
A mark in the store would also cover a restored directory, but a coordinator must be able to start while the store is down.

## If nobody raises the number
- A test in `internal/lint` holds a digest of the `.proto` files, and fails until the author of a change has decided. That would have missed the
  second failure, where only the meaning of some bytes changed, so the digest takes in a sample of robots rules too.
- `pack.ReadLog` refuses a log with a field that it does not know. Holders, sealers and the collector all read through it. The crawl then
  waits, and the collector keeps every generation that its head may name. This alone would have turned the loss into a stall.

## Limits
Nothing notices a change to the frontier's own encodings, or to what a field means, and unknown fields of a head are not looked for.
Builds from before the number cannot connect to newer ones, but started all together they still open newer data.
