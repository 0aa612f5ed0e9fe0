package crawl

// Tile is a detail of an embed that a picture's descriptor names: a tile, or one of the pictures and files of a IIIF manifest.
// No page needs it in order to be whole, so the limits on bytes and time stop it, although they stop no other embed.
const Tile Detail = 122

// DetailsOfTile are those of such an embed's link.
var DetailsOfTile = Details("").With(Tile, "1")

// IsTile reports whether the request has the detail Tile.
func (d Details) IsTile() bool { return d.Get(Tile) != "" }

const tilesPerLinkedFile = 100

// MaxTiles returns how many tiles a crawl with so many seeds may queue. A crawl from before format 12 keeps its behaviour, and takes none.
func (s *Spec) MaxTiles(seeds int64) int64 {
	if s.IsPassive() {
		return 0
	}
	return tilesPerLinkedFile * max(usualLinkedFiles, s.Limits.LinkedFiles(seeds))
}
