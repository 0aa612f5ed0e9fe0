package renderer

// This file lets a long list have more rounds than other pages. Each batch of a list costs a round, since the
// browser can only miss the batch, and run the page again once the crawl has saved it.

import (
	"time"

	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// listCPU is what a page's rounds may use together before each further one counts. The page's tenant pays for it with turns.
	listCPU = 180 * time.Second
	// leastCharge also bounds the number of cheap rounds, each of which costs its crawl a commit.
	leastCharge = time.Second
)

// countRound notes a round in its page, and returns how many of the page's rounds count towards their bound.
// A round does not count if the page has shown more in it than in any round before: more links in scope, pictures or KiB of markup.
func countRound(page *wire.RenderPage, result browser.Result, linksInScope int) (counted int32) {
	shown := int64(linksInScope + result.Pictures + result.ShownBytes>>10)
	page.CpuMs += max(result.CPU, leastCharge).Milliseconds()
	if page.Rounds > 0 && shown > page.Shown && page.CpuMs <= listCPU.Milliseconds() {
		page.FreeRounds++
	}
	page.Rounds, page.Shown = page.Rounds+1, max(page.Shown, shown)
	return page.Rounds - page.FreeRounds
}
