package public

import (
	"cmp"
	"context"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// A page lists so many pages, or captures of one URL. It lists the public ones among so many collections.
const pagesListed, capturesListed, collectionsListed = 100, 250, 10_000

// listedCost is that of writing an item of a list.
const listedCost = 20 * time.Microsecond

//go:embed static
var files embed.FS

func static(name string) string {
	text, _ := files.ReadFile("static/" + name) // It is embedded.
	return string(text)
}

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"style":  func() template.CSS { return template.CSS(static("style.css")) },
	"script": func(name string) template.JS { return template.JS(static(name + ".js")) },
}).Parse(static("pages.html")))

// policy names our scripts by their digests, since this origin serves archived ones too.
var policy = fmt.Sprintf("default-src 'none'; script-src %s %s; style-src %s; img-src data:; connect-src 'self'; frame-src *; worker-src 'self'; form-action 'self'; base-uri 'none'",
	digestOf("frame.js"), digestOf("loader.js"), digestOf("style.css"))

func digestOf(name string) string {
	digest := sha256.Sum256([]byte(static(name)))
	return "'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

type fields = map[string]any

func (r *request) show(status int, page string, data any) error {
	header := r.reply.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Add("Content-Security-Policy", policy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Origin-Agent-Cluster", "?1")
	header.Set("Referrer-Policy", "same-origin")
	r.reply.WriteHeader(status)
	return templates.ExecuteTemplate(r.reply, page, data)
}

// showOfCollection gives a page links without a host, which work at any coordinator.
func (r *request) showOfCollection(status int, page string, data fields) error {
	data["Home"], data["Title"] = r.path(), cmp.Or(r.collection.Title, r.name)
	return r.show(status, page, data)
}

func (r *request) showProblem(p *problem) {
	header := r.reply.Header()
	for name := range header { // They may have been meant for a capture.
		if strings.HasPrefix(name, "Content-") || strings.HasPrefix(name, "X-") || name == "Etag" || name == "Memento-Datetime" {
			delete(header, name)
		}
	}
	switch p {
	case errBusy, errUnavailable:
		header.Set("Retry-After", "1")
	case errMethod:
		header.Set("Allow", "GET, HEAD")
	case errDeadLink:
		header.Set("WWW-Authenticate", `Bearer realm="fairshare"`)
	}
	if r.wantsData {
		header.Set("Content-Type", "application/problem+json")
		header.Set("X-Content-Type-Options", "nosniff")
		r.reply.WriteHeader(p.status)
		_ = json.NewEncoder(r.reply).Encode(fields{"status": p.status, "title": p.Title, "detail": p.Detail}) // as below
		return
	}
	_ = r.show(p.status, "problem", p) // It fails only if the reader has gone.
}

func (r *request) showCollections() error {
	var listed []fields
	read := ledger.BeginRead(r.cfg.Ledger, rules.Shown{Subjects: []rules.Subject{{Topic: rules.TopicPublished}}})
	for after := ""; ; {
		some, err := ledger.Read(r.ctx, r.cfg.Ledger, r.consistency, func(s *rules.State) ([]ledger.Collection, error) {
			return s.Collections.List("", after, collectionsListed), nil
		})
		if err = cmp.Or(err, r.cfg.Ledger.CheckContact(), read.Confirm(r.ctx, func() {}), r.account.pay(r.ctx, time.Duration(len(some))*listedCost)); err != nil {
			return err
		}
		for _, c := range some {
			if after = rules.CollectionPath(c.Record.Tenant, c.Record.Name); c.Record.Access == api.AccessPublic {
				listed = append(listed, fields{"Home": pathOf(c.Record.Tenant, c.Record.Name), "Title": cmp.Or(c.Record.Title, c.Record.Name), "Tenant": c.Record.Tenant})
			}
		}
		if len(some) < collectionsListed || len(listed) >= collectionsListed {
			return r.show(http.StatusOK, "collections", listed)
		}
	}
}

// A listing is a capture as pages show it.
type listing struct {
	URL, Title, Date, Link, Dates string
	Status                        int64
}

func (r *request) listingOf(c *collection.Capture, stamp string) listing {
	r.account.owed.Add(int64(listedCost))
	home := r.path()
	return listing{
		URL: c.URL, Title: c.Title, Status: c.Status, Date: c.Time.Format(time.DateTime) + " UTC",
		Link: home + "/" + stamp + "/" + inLink(c.ReplayURL()), Dates: home + "/*/" + inLink(c.ReplayURL()),
	}
}

func (r *request) showFront(ctx context.Context) error {
	if r.opensOnSites() {
		return r.showSites(ctx)
	}
	asked := r.URL.Query()
	found, next, err := r.captures.Pages(ctx, collection.PageQuery{Words: asked.Get("q"), Cursor: asked.Get("cursor"), Limit: pagesListed}, r.isListed)
	if errors.Is(err, collection.ErrCursor) {
		return badRequest("The cursor is " + err.Error() + ".")
	} else if err != nil {
		return err
	}
	var pages []listing
	for _, c := range found {
		pages = append(pages, r.listingOf(&c, c.ExactTimestamp()))
	}
	return r.showOfCollection(http.StatusOK, "front", fields{
		"Metadata": r.metadata(), "HasSites": r.hasSites(), "Words": asked.Get("q"), "Pages": pages, "Next": next, "Searchable": r.collection.Search != api.SearchOff,
	})
}

func (r *request) metadata() map[string][]string {
	var elements crawl.Metadata
	_ = json.Unmarshal(r.collection.Metadata, &elements) // It is empty, or was checked.
	return textsOf(elements)
}

func textsOf(elements crawl.Metadata) map[string][]string {
	texts := map[string][]string{}
	for name := range elements {
		texts[name], _ = elements.Texts(name)
	}
	return texts
}

type period struct {
	Name, Link string
	Count      int
}

// showDates lists the years, months, days or hours instead, if the captures are many.
func (r *request) showDates(ctx context.Context, l link) error {
	var captures []listing
	var periods []period
	within := l.stamp[:min(len(l.stamp), len(stampLayout))]
	length, last := min(max(4, len(within)/2*2+2), len(stampLayout)), ""
	err := r.eachCapture(ctx, l.url, within, func(c *collection.Capture) error {
		if len(captures) <= capturesListed {
			captures = append(captures, r.listingOf(c, c.ExactTimestamp()))
		}
		if start := stampOf(c.Time)[:length]; start != last {
			name := cdx.StartOf(start).Format(time.DateTime)[:4+(length-4)*3/2]
			last, periods = start, append(periods, period{Name: name, Link: r.path() + "/" + start + "*/" + l.url})
		}
		periods[len(periods)-1].Count++
		return nil
	})
	if err != nil {
		return err
	}
	r.setLinks(l.url)
	if len(captures) > capturesListed && len(within) < length {
		return r.showOfCollection(http.StatusOK, "dates", fields{"URL": l.url, "Periods": periods})
	}
	return r.showOfCollection(http.StatusOK, "dates", fields{"URL": l.url, "Captures": captures})
}

// showFrame has the status of an archived error, as RFC 7089 asks.
func (r *request) showFrame(c *collection.Capture, stamp string) error {
	data := fields{"Capture": r.listingOf(c, stamp), "Loader": "", "Plain": r.path() + "/" + stamp + "id_/" + inLink(c.ReplayURL())}
	in, err := r.boothOf(c)
	if err != nil {
		return err
	}
	data["Booth"] = in.String()
	r.reply.Header().Set(boothField, in.String())
	if loader := r.loaderURL(in); loader != "" {
		data["Loader"] = loader + "#" + stamp + "/" + inLink(c.ReplayURL())
	}
	if r.secret != "" {
		data["Captures"] = r.path() + "/" + relayedBelow
	}
	if c.Status >= http.StatusBadRequest {
		return r.showOfCollection(int(c.Status), "frame", data)
	}
	return r.showOfCollection(http.StatusOK, "frame", data)
}
