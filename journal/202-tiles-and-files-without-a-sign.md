# 202. Tiles that nothing lists, and files without a sign

## Tiles
A picture whose size a script computes, or whose viewer spells tiles unlike OpenSeadragon, replayed only at the sizes that the browser had loaded. Nothing warned (bug 2030).

| option | result |
|---|---|
| List the spellings of more viewers | Not built. Each doubles the requests, and the list of viewers has no end |
| Have the renderer compare the browser's requests with the listed tiles | Not built. A tile that is listed but still queued looks to the renderer like one that nothing lists |
| **Warn when a tile is saved that no descriptor has named** | Chosen. A listed tile has a detail that says so, and the worker sees that detail. The rule needs no state, and does not depend on why the listing failed |

The first tile of a level is no evidence, since pages use it as a thumbnail. Neither is a IIIF region that lies on no grid, since pages show details so. A descriptor in a script that has more than literals also warns, so a crawl without a browser has evidence too.

Tiles of street maps, as in `/12/2048/1361.png`, do not warn. Nearly every page of contacts has such a map, and no crawl wants the whole world.

## A link to a file that looks like a link to a page
`https://other.example/r/123` may be a PDF or a page. Only its answer says which.

| option | cost |
|---|---|
| Send a `HEAD` for each link out of scope | Each new host costs a lookup, a handshake and a `robots.txt` too. A site of 5,000 pages that cite three sources each makes over 15,000 requests to strangers, three times its own. It also breaks the promise that a crawl asks for no page outside its scope, and links that unsubscribe or count a vote are such pages |
| The same, for a sample of each host's links | One answer says little about the next, at a repository or a shortener of links. The promise is broken all the same |
| Warn of every link out of scope | Nearly every crawl would warn, with nothing to tell the few that lack a file |
| **Go by signs, and list what is left out** | Chosen, as in [177](177-linked-files.md) |

Two sites with the same page, whose link leads to a file at one and to a page at the other, need opposite treatment. They look the same until the request that one of them forbids. The safer default is not to ask. `scope.include` is the setting for the other kind, and `left_out` and `outside_hosts` name the host.

`/download/123` and `uc?export=download` had signs already. The signs now also cover the programs of councils and repositories: `/DocumentCenter/View/12`, `View.ashx?ID=12`, `mgConvert2PDF.aspx?ID=12`, `viewcontent.cgi?article=12`, `/document/12/export`. A wrong guess costs one request. A DOI has no sign on purpose. It leads to a publisher's page about the work, and not to a file.

The figures in the table are computed. I did not measure the signs on the real web.
