package pipeline

// A response's head is read many times before its crawl's turn at the CPU, line by line. So a tenant may fetch only so many lines.

import (
	"strings"
	"time"
)

const (
	// No real site sends more than freeHeadLines. A line takes about 200 ns, so a tenant's take a twentieth of a core.
	freeHeadLines, headLinesPerSecond = 200, 250_000
	// maxHeadRest bounds how long a slot is kept from others.
	maxHeadRest = 10 * time.Second
)

// restForHead keeps the visit's slot, or the crawl would only turn to its next host.
func (p *Pipeline) restForHead(v *visit, head string) {
	if lines := strings.Count(head, "\n"); lines > freeHeadLines {
		debt := p.shared.headLines.Of(p.opts.Tenant).ReserveN(time.Now(), min(lines, headLinesPerSecond))
		rest := debt.Delay()
		if rest > maxHeadRest {
			debt.Cancel()
		}
		p.await(v, nil, min(rest, maxHeadRest))
	}
}
