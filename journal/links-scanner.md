# Finding and resolving links without building tokens

With libraries, links cost more than compression: on real pages, 352 us for x/net/html and 412 us for
nlnwa/whatwg-url (`git show 4718f21:spikes/peers/RESULTS.md`). The faster tokenizer, tdewolff's, lost links
near `<svg>`.

We wrote a scanner that only notes where interesting attribute values lie, and a resolver that applies the
URL standard's path and query rules to bytes. Odd authorities still go to the library. One core of a busy
machine, three runs:

| | ours | library |
|---|---|---|
| a page of the Python manual, 15-60 KB | 66-72 us, resolving included | 468-504 us, tokenizing alone |
| resolving one reference | 123-131 ns, no allocation | 3,300-4,500 ns, 53 allocations |
| checking its scope, 10,000 seeds | 141-176 ns (host), 190-236 ns (prefix) | |

    go test ./internal/links ./internal/weburl ./internal/crawl -run '^$' -bench . -benchmem -cpu 1

A page of 5,000 links costs 5.3 ms in all, half of it for the records. At that rate 220,000 links a second take a
quarter of a core.

Resolving waits until the scan has ended, because `<base>` and `<meta charset>` may follow the first link. It
also means that a page in a legacy encoding is never transcoded: only values with non-ASCII bytes are.

## How we know that it is right
Both libraries remain as oracles, in seeded tests and fuzz targets, and the scanner agrees with the
tokenizer on every page of the manual's library reference. The one disagreement so far was the library's: it takes
the host `-0` for the address 0.0.0.0. We also escape `^` in paths, as the current standard does and it does not.

A crawl of the whole manual requests exactly the URLs that `wget -r -p` does (a test). Wget follows every
`<link>`; we follow style sheets, icons and OpenSearch descriptions, which the manual links to in no other way.

## Choices where the standards leave one
- `noscript`, `noframes` and `noembed` are read as markup. `frame`, `embed`, `track`, image inputs, posters,
  `background` and SVG's references count as embeds.
- Error pages are searched too, since replay needs their embeds. A redirect's body is not.
- The scopes `host` and `domain` ignore scheme and port, as politeness does. `prefix` ignores the scheme.
- In robots.txt, `Crawl-delay` does not end a list of user agents (RFC 9309, 2.2.4). Our first version
  therefore applied the next robot's delay to us as well; a delay now belongs to the agents directly above it.

## Known limits
Links that scripts build are not found, nor those in `srcdoc` or bare strings in `image-set()`. A page made to alternate between
odd authorities pays the library's price for each link.
