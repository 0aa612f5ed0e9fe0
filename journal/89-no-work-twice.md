# 89. No work twice on a real URL

We had tuned for a page of 7 KB. `lab/cost` serves a mix like the real web's, in which the mean URL makes 56 KB of archive, over TLS, and mostly comes compressed.
Its *floor* is a minimal crawler that writes valid WARC once. At 2d4cedb a cluster took four to five times the floor's CPU, and a profile showed three things done for nothing.

| change | CPU at full speed, three runs beside 2d4cedb | |
|---|---|---|
| A body that is compressed already goes into its gzip member as it is, behind compressed headers | -5, -6, -8% | The archive shrinks by 0.3%. Storing whole records saved as much, but grew it by 0.3% |
| A page of over 512 KiB is inflated once, and not up to three times | -8, -7, -6% | gzip's trailer says how much room it needs |
| Only scripts with `import`, or an `export` that can name a module, are lexed, and CSS is skipped up to its next bracket, string or rule | -17, -13, -12% | `module.exports` and `!important` had sent nearly every script to the lexer |

Those are the prototypes' figures. The first prototype of the second change kept buffers of 3 MiB in a pool, and a worker's peak rose by 14% here in one run. With a buffer of the size that the trailer names, it no longer rises clearly.
All three together, as built, in alternate runs on two cores of a busy machine:

    lab/cost/compare --bin OLD --bin NEW --runs 3 --check --scale 0.35 fast

| | µs for a URL | of those in user space | peak MiB |
|---|---|---|---|
| floor | 536, 443, 597 | 446, 368, 470 | |
| before | 2,929, 2,168, 2,919 | 2,354, 1,792, 2,259 | 700, 635, 700 |
| after | 2,120, 2,491, 1,912 | 1,656, 1,748, 1,353 | 732, 657, 690 |

That is still about four times the floor. What is left, by one profile: inflating 14%, links and the measure of new content 16%, the store's writes 13%, sealing and its three digests about 15%, coordinators 17%.
The floor inflates whole bodies with 200 lines of its own, which gave the product a further 15% in a trial. We keep to a library there: [the patch](experiments/inflate-whole-bodies.patch).

## Checked independently
600,000 random style sheets gave the same links as at a22cef2. A real cluster found the last link of each of 42 gzip pages, of 9 kB to 3 MB, with true and false trailers, two members, or bytes after the end.
`mayNameURLs` missed `window.open (`, `window?.open(` and a line break before the dot, in scripts that were lexed before only because they say `export`. That is mended.
`export v from "./a"` is no longer found. It is only a proposal for the language.
