package partition

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const pagesThatMiss, longMisses, longMissBytes = 24, 32, 2000

// newMissingBench has pages whose scripts each load many long URLs. No two are of one class, so all are opened at once.
func newMissingBench(t *testing.T) *bench {
	b := newScriptedBench(t, pagesThatMiss-1, func(spec *crawl.Spec) { spec.Render = crawl.RenderAll })
	site := b.site
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		result.Scripts = digest(task.Url)
		return result
	}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		page := job.Page
		if page.Steps++; page.Steps > 1 {
			return &wire.RenderReply{Page: page}
		}
		page.Missed = numbered(page.Url+"/%d?"+strings.Repeat("x", longMissBytes), longMisses)
		page.Earlier = page.Missed[:4]
		return &wire.RenderReply{Page: page, Missing: longMisses, Links: linking(crawl.HopEmbed, page.Missed...).Links}
	}
	return b
}

// keptMisses is the bytes of the URLs that the crawl's pages remember while they wait.
func (b *bench) keptMisses() (bytes int64) {
	for _, page := range b.p.intake.renders.Pages() {
		bytes += int64(len(strings.Join(page.Missed, "")) + len(strings.Join(page.Earlier, "")))
	}
	return bytes
}

// stepMissing saves all pages before it asks for the first round.
func (b *bench) stepMissing() {
	b.advance(100 * time.Millisecond)
	for b.visit() && b.p.counts.Saved < pagesThatMiss {
	}
	b.commit()
}

func TestTheURLsThatPagesRememberWhileTheyWaitCountInThePool(t *testing.T) {
	b := newMissingBench(t)
	for steps := 0; b.keptMisses() < 1<<20; steps++ {
		if b.stepMissing(); steps > 1000 {
			t.Fatal("the pages never remember a megabyte")
		}
	}
	for _, holder := range []string{"first", "next"} {
		if b.advance(0); b.p.intake.renders.Use().ChargedBytes < b.keptMisses() {
			t.Errorf("the %s holder keeps %d bytes of URLs, and the pool counts %d", holder, b.keptMisses(), b.p.intake.renders.Use().ChargedBytes)
		}
		b.commit()
		b.takeOver()
	}
	if b.runToEnd(); b.p.intake.renders.Use().ChargedBytes > longMisses*longMissBytes {
		t.Errorf("the pool counts %d bytes when no page is left", b.p.intake.renders.Use().ChargedBytes)
	}
}

// If it kept its turn, all the others would be given up with it at the end of embed_wait_s.
func TestAPageWhoseCallsKeepFailingDoesNotKeepItsTurn(t *testing.T) {
	b := newMissingBench(t)
	b.hoard("")
	render := b.renderer
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		if job.Page.Url != b.spec.Seeds[0] {
			return render(job)
		} else if job.Page.Steps > 0 {
			return nil
		}
		reply := render(job)
		reply.Page.Earlier = reply.Page.Missed[:5] // It remembers most.
		return reply
	}
	for steps := 0; b.ending == nil && steps < 100_000; steps++ {
		b.stepMissing()
	}
	if saved := b.head.Position.Saved; b.ending == nil || saved != pagesThatMiss*(1+longMisses) {
		t.Errorf("it saved %d URLs, and has ended: %v", saved, b.ending != nil)
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: 1})
}
