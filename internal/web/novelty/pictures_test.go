package novelty

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"
)

// drawing serves other bytes for each URL under /drawn.
func drawing(s site) site {
	return func(r request) answer {
		if strings.HasPrefix(r.Path, "/drawn") {
			return answer{bytes: r.RequestURI()}
		}
		return s(r)
	}
}

// monthsWith is an empty calendar without end. Each page has a tag with the URL of a picture that is drawn from its title.
func monthsWith(tag string, picture func(title string) string) site {
	return home(drawing(func(r request) answer {
		month, _ := time.Parse("/events/2006/01", r.Path)
		title := month.Format("Events in January 2006")
		links := []string{month.AddDate(0, -1, 0).Format("/events/2006/01"), month.AddDate(0, 1, 0).Format("/events/2006/01")}
		return answer{title: title, links: links, extra: fmt.Sprintf(tag, picture(title))}
	}), "/events/2027/01")
}

func drawnPictures() map[string]func(string) string {
	return map[string]func(string) string{
		"in the query": func(title string) string { return "/drawn?title=" + url.QueryEscape(title) },
		"in the name":  func(title string) string { return "/drawn/" + strings.ReplaceAll(title, " ", "-") + ".png" },
		"as a digest": func(title string) string {
			return fmt.Sprintf("/drawn/%x.png", mix(1, hostOf("http://"+strings.ReplaceAll(title, " ", "")+"/")))
		},
	}
}

func TestAnEmptyCalendarEndsAlthoughEachPageHasAPreviewOfItsOwn(t *testing.T) {
	for name, picture := range drawnPictures() {
		for _, m := range modes() {
			c := run(t, monthsWith(`<meta property="og:image" content="%s">`, picture), m, 3000)
			if len(c.queue) > 0 || c.dropped == 0 {
				t.Errorf("the title %s, %s: after %d requests %d are queued, and %d dropped", name, m.name, c.requests, len(c.queue), c.dropped)
			}
		}
	}
}

func TestACalendarThatShowsDrawnPicturesGoesOnAndIsSuspected(t *testing.T) {
	for name, picture := range drawnPictures() {
		for _, m := range modes() {
			if c := run(t, monthsWith(`<img src="%s">`, picture), m, 500); c.suspects == 0 || c.dropped > 0 {
				t.Errorf("the title %s, %s: %d pages are suspected, and %d links dropped", name, m.name, c.suspects, c.dropped)
			}
		}
	}
}

func TestAGalleryWithoutCaptionsIsSavedWhole(t *testing.T) {
	const photographs, dated, numbered = 1500, "/daily/2006/01/02", "/photo?id=%d"
	byDate := func(n int) string { return today.AddDate(0, 0, -n).Format(dated) }
	byNumber := func(n int) string { return fmt.Sprintf(numbered, n) }
	for name, c := range map[string]struct {
		markup string
		page   func(int) string
	}{
		"shown":                  {`<img src="%s">`, byNumber},
		"shown by a script":      {`<meta property="og:image" content="%s">`, byNumber},
		"by date, and a preview": {`<meta property="og:image" content="%[1]s"><img src="%[1]s">`, byDate},
	} {
		number := map[string]int{}
		for n := range photographs {
			number[c.page(n)] = n
		}
		gallery := home(drawing(func(r request) answer {
			n := number[r.RequestURI()]
			picture := fmt.Sprintf("/drawn?id=%016x", mix(1, uint64(n)))
			return answer{title: "Photograph", extra: fmt.Sprintf(c.markup, picture), links: []string{c.page(min(n+1, photographs-1))}, real: r.RequestURI()}
		}), c.page(0))
		for _, m := range modes() {
			if got := run(t, gallery, m, 3*photographs); len(got.got) != photographs {
				t.Errorf("%s, %s: %d pages are saved", name, m.name, len(got.got))
			}
		}
	}
}

func TestPicturesAreNotSuspectedIfOneIndexLinksToThemOrTheyHaveCaptions(t *testing.T) {
	photograph := func(caption func(any) string, next int) site {
		return drawing(func(r request) answer {
			n := r.number("id")
			return answer{title: "Photograph", extra: caption(n) + fmt.Sprintf(`<img src="/drawn/%d.jpg">`, n), links: series("/photo?id=%d", n, min(n+next+1, 600))}
		})
	}
	for name, s := range map[string]site{
		"an index": home(photograph(func(any) string { return "" }, 0), series("/photo?id=%d", 0, 600)...),
		"captions": home(photograph(prose, 1), "/photo?id=0"),
	} {
		for _, m := range modes() {
			if c := run(t, s, m, 2000); c.suspects > 0 || c.requests != 1201 {
				t.Errorf("%s, %s: %d pages are suspected in %d requests", name, m.name, c.suspects, c.requests)
			}
		}
	}
}
