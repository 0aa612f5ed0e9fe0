package capture

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/tiles"
)

// isUnlistedTile reports whether a page has loaded a tile that no descriptor has named. A redirect's target does not know what named it.
func isUnlistedTile(e crawl.Entry) bool {
	return strings.HasSuffix(e.Path, string(crawl.HopEmbed)) && !e.Details.IsTile() && tiles.IsNameOfTile(e.URL) && !tiles.IsNameOfTile(e.Via)
}
