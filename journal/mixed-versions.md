# Nodes whose formats differ refuse each other

The guide said that formats only gain fields, and described a rolling upgrade. An independent check tried one, from 3023e40 to 68d2a15,
during `lab run bad-week`, and left two workers on the old version.

- **Saved pages were lost.** A crawl went from a new holder to an old one, and packs that its archive named were then collected. The new
  holder had logged where it had moved some spans (324481a). The old one does not know that field, which is the likely cause.
- **URLs were given up** as if robots.txt forbade them, probably because its rules travel in a new form (3f3528b).

Gaining a field is harmless only if ignoring it is. We do not test releases against each other, so we no longer claim that they mix.

A number in the lease would have kept old workers out, but not old coordinators, whose collector reads the same logs. So the number
(`formats` in `internal/rpc`) goes into the derivation of the [nodes' key](node-security.md). That covers every connection, and versions
that were built before there was a check. The price is that such a node looks like one with a wrong token, so its log names both causes.

It rests on someone raising the number, and stored data carries none: going back to an older release is not refused.
