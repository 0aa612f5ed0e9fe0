package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

// openCalendar opens a site of so many empty months. Each has a tag with the URL of a picture of its own.
func (n *newsroom) openCalendar(months int, tag string) *outlet {
	path := func(month int) string {
		return time.Date(2027, time.Month(month+1), 1, 0, 0, 0, 0, time.UTC).Format("/events/2006/01")
	}
	pages := map[string][2]string{"/": {"text/html", fmt.Sprintf(`<p>Welcome to the hall.</p><a href="%s">Events</a>`, path(0))}}
	for month := range months {
		picture := "/drawn" + path(month) + ".png"
		pages[picture] = [2]string{"image/png", picture}
		pages[path(month)] = [2]string{"text/html", fmt.Sprintf(`<title>Events</title>`+tag+`<p>Nothing is planned.</p><a href="%s">Next</a>`, picture, path(min(month+1, months-1)))}
	}
	return n.open(outlet{special: pages, latency: ms})
}

func TestACalendarEndsIfItsPicturesAreOnlyPreviewsAndIsWarnedOfIfItShowsThem(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const long, short, others = 1100, 200, 4 // The others are the home page, and those that every outlet has.
		c := n.crawl(n.openCalendar(long, `<meta property="og:image" content="%s">`), `"render": "off"`)
		if c.Progress.Saved >= 2*long || len(c.Warnings) != 1 || c.Warnings[0].Code != crawl.WarnTrapSuspected {
			t.Errorf("with previews it has saved %d URLs, and warns %+v", c.Progress.Saved, c.Warnings)
		}
		o := n.openCalendar(short, `<img src="%s">`)
		if c = n.crawl(o, `"render": "off"`); c.Progress.Saved != others+2*short || len(c.Warnings) != 1 || c.Warnings[0].Code != crawl.WarnTrapSuspected {
			t.Errorf("with pictures it has saved %d URLs, and warns %+v", c.Progress.Saved, c.Warnings)
		}
		if c = n.crawl(o, `"scope": {"exclude": ["/events/"]}`); c.Progress.Saved != others || len(c.Warnings) > 0 {
			t.Errorf("the advice has led to %d URLs, and %+v", c.Progress.Saved, c.Warnings)
		}
	})
}
