# 179. Pictures in tiles

## The problem
An independent check put a manuscript of six pages into OpenSeadragon. The crawl saved 12 of its 288 full-size tiles, and did not warn. A viewer loads only what its reader zooms to.

## Options
| | result |
|---|---|
| Have the browser zoom and pan | Not built. It needs code for each viewer, and a round for each view |
| Fetch only the whole picture, and cut tiles in replay | Not built. Other replay tools could not do that, and many servers refuse the full size |
| **Read the descriptor, as for films** | Chosen. All 288 tiles are saved, also without a renderer if a page links to the descriptor or a script names it |

A IIIF server answers many spellings of a tile, and replay finds only the one that was saved. I had OpenSeadragon 4.1.1 name every tile of 600 random descriptors, of IIIF 1 to 3, Deep Zoom and Zoomify. The package lists all 114,792 of those URLs. That check was run once, and is not among the tests. Listing the spellings of other viewers too would double the requests.

OpenSeadragon reads no descriptor for Zoomify, and takes the other formats inline too. So objects in a page's own scripts are read if they have only literals. One page gets 20,000 such tiles, so that they leave room for its links.

## The bounds
A descriptor of 100 bytes can name 10^18 tiles. A picture gets 10,000, in whole levels from the smallest, so a picture that is cut still shows everywhere at some size.

A bound for each picture is not enough. A manifest could name 10,000 such pictures, and each tile could answer with another descriptor. So a descriptor hands an allowance to its files, in the detail by which a playlist hands down its variables. A manifest divides 200,000 tiles among its pictures, and a tile has an allowance of none. The holder keeps no count, so crashes change nothing.

The bounds are for each descriptor, as those for films are. A site with endless pages can name endless descriptors, and only `max_pages` or a tenant's quota ended that. [191](191-ten-more-reports.md) adds a bound for each crawl.

Of 200,000 tiles, a book of 600 pages gets 333 for each page. That is enough for 4,000 by 6,000 pixels in tiles of 512, and one level short in tiles of 256. These figures are computed.
