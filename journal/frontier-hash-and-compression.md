# The frontier's hash and compression

## The problem
The first spilled frontier (commit 3b662b6) used half a core at 22,000 new URLs a second, at only a million URLs.
In its profile, fingerprints took 21% of the samples and zstd 28%. Sorting and probing, which I had expected to
dominate, took a few percent.

    GOMAXPROCS=1 go test ./internal/frontier -run '^$' -bench Grow -grow.urls 5000000 -grow.steady 10s -cpuprofile cpu.prof

All figures are single runs on a busy shared machine.

## Fingerprints
Sites choose URLs, so the hash must be keyed and strong. For a URL of 85 bytes, in a throwaway benchmark:

| | ns |
|---|---|
| SHA-256 of key and URL, with the processor's SHA instructions | 162 |
| AES-CBC-MAC through `cipher.Block` | 104 |
| **GMAC, then one AES block** | **89** |
| GMAC alone, which is linear | 73 |

The host was hashed with SHA-256 too, for the 24 bits that keep a host's fingerprints together. Exactness does not
rest on those, so they now come from seeded xxh3 (12 ns). That leaves 104 bits to tell one host's URLs apart: the
odds of any collision among 80 million are below one in 10^15.

## Blocks
Run side by side. zstd is commit 1ccbc24.

| | zstd, fastest | **S2** |
|---|---|---|
| µs per new URL, to 1 M and to 5 M | 15.7, 18.4 | 13.9, 17.3 |
| core used at 22,000/s | 47%, 71% | 38%, 55% |
| stored per URL at 5 M | 99 B | 115 B |
| uploaded per URL at 5 M | 424 B | 534 B |

S2, because the holder's core is what limits a giant, and a URL's bytes are small beside its page's. Checkpoints
and changes stay with zstd: they are written once, and their size is what a resume reads.
