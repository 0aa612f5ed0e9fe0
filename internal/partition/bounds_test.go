package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestEachRouteBeyondTheBoundIsWarnedOf(t *testing.T) {
	const bound, beyond = 10_000, 3
	b, rendered := newScriptedBench(t, 0, func(spec *crawl.Spec) { spec.Render = crawl.RenderAll }), 0
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		reply := &wire.RenderReply{Page: job.Page}
		for rendered++; rendered == 1 && len(reply.Routes) < bound+beyond; {
			reply.Routes = append(reply.Routes, fmt.Sprint("#/", len(reply.Routes)))
		}
		return reply
	}
	if b.runToEnd(); rendered != 1+bound {
		t.Errorf("it rendered %d", rendered)
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnNotRendered: beyond})
}

func TestSeedsCookiesBeyondTheBoundAreWarnedOf(t *testing.T) {
	const each = 4000
	for seeds, warns := range map[int]bool{cookies.LargeJar / each * 9 / 10: false, cookies.LargeJar/each + 1: true} {
		b := newBench(t, func(spec *crawl.Spec) {
			spec.Politeness.DelayMS, spec.Seeds = 0, nil
			for n := range seeds {
				spec.Seeds = append(spec.Seeds, fmt.Sprint(homePage, n))
			}
		})
		b.site = func(task *wire.Task) *wire.Result {
			return &wire.Result{Status: 200, Cookies: cookies.Parse(b.now, task.Url, slices.Values([]string{"a=" + strings.Repeat("x", each)}))}
		}
		if b.runToEnd(); (b.warnings()[crawl.WarnCookiesForgotten] != "") != warns {
			t.Errorf("with %d seeds it warns %v", seeds, b.warnings())
		}
	}
}
