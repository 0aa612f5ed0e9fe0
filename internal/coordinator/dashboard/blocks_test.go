package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestANewBlockSaysWhatItCovers(t *testing.T) {
	_, b := openTown(t)
	b.press("Blocks")
	for url, says := range map[string]string{"twon.test": "covers no capture", "town.test": "covers 1 capture"} {
		b.press("Add block")
		b.fill("URL", url+kb.Enter)
		b.sees(says)
	}
	b.look("covered")
}
