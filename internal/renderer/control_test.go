package renderer

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// A fakeBrowser ends each render with its error.
type fakeBrowser struct {
	Browser
	err error
}

func (b fakeBrowser) Render(context.Context, browser.Page, browser.Archive) (browser.Result, error) {
	return browser.Result{}, b.err
}

func TestAControlFailsIfTheStoreOrTheBrowserDoes(t *testing.T) {
	for _, broken := range []string{"nothing", "store", "browser"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, s := t.Context(), storetest.New()
			records, logs := pack.NewWriter(pack.Name(1, "records")), pack.NewWriter(pack.Name(1, "log"))
			spans := records.Records([]pack.Run{{Records: make([]byte, 100)}})
			log, err := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{{Sequence: 1, Spans: spans}}})
			head := &wire.Head{Position: &wire.Position{ArchiveBytes: 100, Sequence: 1, Log: []*wire.Ref{logs.Section(log)}}}
			if err := errors.Join(err, records.Upload(ctx, s), logs.Upload(ctx, s)); err != nil {
				t.Fatal(err)
			}
			saved := &crawlArchive{
				Renderer: &Renderer{}, manifest: archive.Manifest{Crawl: "c", Head: head}, located: time.Now().Add(time.Hour),
			}
			if saved.reader, err = archive.Open(ctx, s, saved.locate); err != nil {
				t.Fatal(err)
			}
			defer saved.reader.Close()
			var b fakeBrowser
			switch broken {
			case "store":
				s.Delete(ctx, spans[0].Ref.Object)
			case "browser":
				b.err = errors.New("it has crashed")
			}
			saved.idle.put(b, "", 0)
			if err := saved.tryOut(ctx); (err == nil) != (broken == "nothing") {
				t.Errorf("with %s broken: %v", broken, err)
			}
		})
	}
}

func TestARealBrowserRunsThePageOfAControl(t *testing.T) {
	long.Only(t)
	var b *browser.Browser
	program, err := browser.Find("")
	if err == nil {
		b, err = browser.Start(t.Context(), browser.Config{Program: program})
	}
	if err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if _, err := b.Render(t.Context(), browser.Page{URL: controlURL, Captured: time.Now()}, emptyPages{}); err != nil {
		t.Error(err)
	}
}

// A mortalBrowser dies so often, and then works.
type mortalBrowser struct {
	Browser
	deaths int
}

func (b *mortalBrowser) Render(context.Context, browser.Page, browser.Archive) (browser.Result, error) {
	if b.deaths--; b.deaths >= 0 {
		return browser.Result{}, errors.Join(browser.ErrPage, browser.ErrDied)
	}
	return browser.Result{}, nil
}

func TestAPageIsBlamedOnlyOnceSeveralBrowsersHaveDiedOfIt(t *testing.T) {
	for deaths, want := range map[int]error{1: nil, 2: nil, 1000: browser.ErrPage} {
		var r Renderer
		r.idle.put(&mortalBrowser{deaths: deaths}, "", 0)
		if _, err := r.load(t.Context(), browser.Page{}, nil); !errors.Is(err, want) {
			t.Errorf("after %d deaths: %v", deaths, err)
		}
	}
}
