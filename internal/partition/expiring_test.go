package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/expiry"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// admitted returns the result of a page with these links, as a worker would judge them.
func (b *bench) admitted(task *wire.Task, urls ...string) *wire.Result {
	var links crawl.LinksBuilder
	for _, url := range urls {
		if link, skip := b.p.terms.Scope.Admit(EntryOf(task), crawl.Link{URL: []byte(url), Hop: crawl.HopLink}); skip == "" {
			links.AddLink(link)
		}
	}
	return &wire.Result{Status: 200, Links: links.Links()}
}

// repository serves a list of records, each of which names so many files that last for 20 s. It counts the files that are asked for too late.
func (b *bench) repository(records, files int, fileHost string) (late *int) {
	late = new(int)
	b.site = func(task *wire.Task) *wire.Result {
		var urls []string
		switch end, expires := expiry.Of([]byte(task.Url)); {
		case task.Robots:
			return &wire.Result{}
		case expires && b.now.After(end):
			*late++
		case task.Path == "":
			for i := range records {
				urls = append(urls, fmt.Sprintf("http://h0.test/record/%d", i))
			}
		case !expires:
			for i := range files {
				urls = append(urls, fmt.Sprintf("http://%s/%s-%d.pdf?Expires=%d", fileHost, task.Url[strings.LastIndexByte(task.Url, '/')+1:], i, b.now.Unix()+20))
			}
		}
		return b.admitted(task, urls...)
	}
	return late
}

func TestLinksThatExpireAreFetchedInTime(t *testing.T) {
	for _, c := range []struct {
		records, files int
		fileHost       string
		embedDelayMS   int64
	}{
		{100, 1, "h0.test", 1000},    // They must pass the pages.
		{3, 60, "h0.test", 30},       // They must not keep the delay between pages.
		{30, 8, "bucket.test", 1000}, // The pages must wait for them.
	} {
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.EmbedDelayMS = &c.embedDelayMS })
		late, began := b.repository(c.records, c.files, c.fileHost), b.now
		b.runToEnd()
		urls := 1 + c.records*(1+c.files)
		if saved := len(b.archived()); *late > 0 || saved != urls || b.now.Sub(began) > time.Duration(urls)*1500*time.Millisecond {
			t.Errorf("%v: %d of %d URLs are saved after %v, and %d were asked for too late", c, saved, urls, b.now.Sub(began), *late)
		}
	}
}

func TestLinksThatExpireKeepToTheLimits(t *testing.T) {
	for _, fileHost := range []string{"h0.test", "bucket.test"} {
		for seed := range uint64(4) {
			b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxPages = new(int64(25)) })
			b.repository(5, 60, fileHost)
			if b.runWithCrashes(seed); len(b.archived()) != 25 {
				t.Errorf("at %s, seed %d: %d URLs are saved under a max_pages of 25", fileHost, seed, len(b.archived()))
			}
		}
	}
}

func TestMaxLinkedFilesIsExactWhateverCrashes(t *testing.T) {
	for seed := range uint64(8) {
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxLinkedFiles = new(int64(17)) })
		b.site = func(task *wire.Task) *wire.Result {
			var urls []string
			for i := 0; i < 30 && weburl.Host(task.Url) == "h0.test" && !task.Robots; i++ {
				urls = append(urls, fmt.Sprintf("http://bucket%d.test/%d.pdf", i%3, i), fmt.Sprintf("http://h0.test/%d", i%4))
			}
			return b.admitted(task, urls...)
		}
		b.runWithCrashes(seed)
		end := b.head.Position
		if len(b.archived()) != 4+17 || end.Failed != 13 || end.Discovered != 4+30 || len(end.Warnings) != 1 || end.Warnings[0].Count != 13 {
			t.Errorf("seed %d: %d URLs are saved, and it ended at %v", seed, len(b.archived()), end)
		}
	}
}

func TestLinksThatExpireAreFetchedInTimeIfOnlyABrowserFindsThem(t *testing.T) {
	const records, files = 30, 8
	b := newBench(t, func(s *crawl.Spec) { s.Render, s.Politeness.EmbedDelayMS = crawl.RenderAll, new(int64(1000)) })
	late := b.repository(records, files, "bucket.test")
	site, written := b.site, map[string]crawl.Links{}
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		if strings.Contains(task.Url, "/record/") {
			written[task.Url], result.Links, result.Scripts = result.Links, nil, 1
		}
		return result
	}
	b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
		return &wire.RenderReply{Page: job.Page, Links: written[job.Page.Url]}
	}
	if b.runToEnd(); len(b.archived()) != 1+records*(1+files) {
		t.Fatalf("%d URLs are saved", len(b.archived()))
	}
	if *late > 0 {
		t.Errorf("%d of %d files were asked for too late", *late, records*files)
	}
}
