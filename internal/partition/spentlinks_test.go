package partition

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestOnlyARedirectThatComesAgainIsARefusal(t *testing.T) {
	const link = frontPage + "get?ticket=7"
	const first = frontPage + "doc/1"
	for name, c := range map[string]struct {
		again, withID string // where those requests are sent, unless they get a page
		wantsFirst    bool
	}{
		"a link that is spent":                {"", "", true},
		"one that then leads to a note":       {frontPage + "expired", frontPage + "expired", true},
		"a refusal":                           {first, "", false},
		"a refusal with an id in its target":  {frontPage + "doc/2", "", false},
		"a refusal of a page that leads away": {first, frontPage + "elsewhere", false},
	} {
		b := newBench(t, func(*crawl.Spec) {})
		b.site = func(task *wire.Task) *wire.Result {
			switch details := crawl.Details(task.Details); {
			case task.Url == homePage:
				return b.setting(task, linking(crawl.HopLink, link), "id=5eed4711; Path=/")
			case task.Url != link, len(task.Cookie) > 0 && c.withID == "":
				return &wire.Result{Status: 200}
			case len(task.Cookie) > 0:
				return b.redirecting(task, c.withID)
			case details.Has(crawl.Repeated):
				return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, Details: []byte(details.WithoutFlag(crawl.Repeated)), Redirect: &wire.Redirect{Target: c.again}}
			}
			return b.redirecting(task, first)
		}
		b.runToEnd()
		archived := b.archived()
		hasFirst := archived[link+" redirects"] == 1 && archived[c.withID] == 0 // The target of a saved redirect is saved too.
		if hasFirst != c.wantsFirst || archived[link]+archived[link+" redirects"] != 1 {
			t.Errorf("%s: the crawl archived %v", name, archived)
		}
	}
}

func TestAPermanentRedirectMayBeARefusalUnlessItKeepsThePagesPath(t *testing.T) {
	const page = frontPage + "a"
	for target, want := range map[string]int{frontPage: 2, frontPage + "notice": 3, page + "/": 1, frontPage + "new/" + page[len(frontPage):]: 1} {
		b, requests := newBench(t, func(*crawl.Spec) {}), 0
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == homePage {
				return b.setting(task, linking(crawl.HopLink, page), "id=5eed4711; Path=/")
			} else if task.Url != page {
				return &wire.Result{Status: 200}
			}
			requests++
			result := b.redirecting(task, target)
			result.Status = 301
			return result
		}
		if b.runToEnd(); requests != want {
			t.Errorf("a page that has moved to %s got %d requests", target, requests)
		}
	}
}

func TestASeedThatStartsASessionAndLeadsToTheFrontPageIsWarnedOf(t *testing.T) {
	const seed = frontPage + "cymraeg"
	b := newBench(t, func(spec *crawl.Spec) { spec.Seeds = []string{seed} })
	b.site = func(task *wire.Task) *wire.Result {
		switch {
		case task.Robots:
			return &wire.Result{Status: 200}
		case task.Url == seed:
			return b.redirecting(task, frontPage, "id=5eed4711; Path=/")
		case task.Url == frontPage:
			return linking(crawl.HopLink, frontPage+"a")
		}
		return b.setting(task, &wire.Result{Status: 200}, "id=0ther4711; Path=/")
	}
	if b.runToEnd(); b.warnings()[crawl.WarnCookiesForgotten] == "" {
		t.Errorf("it warns %v", b.warnings())
	}
}
