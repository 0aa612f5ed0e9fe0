# 99. We still ask only for gzip

Browsers ask for brotli and zstd too, and a compressed body is stored as it came. So asking for them might save room and CPU, provided that both viewers replay them.

We archived a page, its script and its JSON from a site that sent each coding unasked.

| | brotli | zstd |
|---|---|---|
| ReplayWeb.page 2.5.3 | all three replay | the page does not |
| pywb 2.10.0 with warcio 1.8.2, as pip installs them | only the JSON, which is passed on as it is | likewise |

That warcio decodes brotli only with `brotlicffi`, while pywb brings `brotlipy`. So brotli may work elsewhere, but a library cannot rely on it.

The gain would be small. We compressed 103 pages, styles and scripts of `scripts/sites.sh`, 2.97 MB in all, with the Go libraries, and decoded them in three runs on a shared machine.

| | bytes | ns of CPU for each decoded byte |
|---|---|---|
| gzip, level 6 | 728,117 | 3.8 to 5.2 |
| brotli, level 4 | 727,189 | 5.3 to 6.4 |
| brotli, level 6 | 668,574 | 4.6 to 5.4 |
| zstd, default level | 769,813 | 1.5 to 1.9 |

We had expected brotli to save a sixth. At the levels for compressing on the fly it saves up to 8%, of text alone. Files that a site compresses beforehand would gain more, which we did not measure.
zstd would save CPU, and costs room. Look again when both viewers replay it.
