package public

// This file has the page on which a reader searches a collection's text. It needs no script.

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// A shownHit is a hit as that page has it.
type shownHit struct {
	api.Hit
	Saved, Dates string
}

// showHits takes the parameters of P/search.
func (r *request) showHits(ctx context.Context) error {
	asked := r.URL.Query()
	data := fields{"Asked": asked, "Narrowed": asked.Get("site")+asked.Get("from")+asked.Get("to")+asked.Get("type")+asked.Get("sort") != ""}
	if strings.TrimSpace(asked.Get("q")) == "" {
		return r.showOfCollection(http.StatusOK, "find", data)
	}
	found, err := r.search(ctx, r.path())
	if err != nil {
		return r.showWrong("find", data, err)
	}
	var hits []shownHit
	for _, h := range found.Hits {
		saved := h.First.UTC().Format(time.DateOnly)
		if last := h.Last.UTC().Format(time.DateOnly); last != saved {
			saved += " to " + last
		}
		_, url, _ := strings.Cut(strings.TrimPrefix(h.Link, r.path()+"/"), "/")
		hits = append(hits, shownHit{h, saved, r.path() + "/*/" + url})
	}
	data["Found"], data["Hits"] = found, hits
	return r.showOfCollection(http.StatusOK, "find", r.withPaging(data, "find", found.Next))
}

// withPaging adds the links to the first and the next part of a list.
func (r *request) withPaging(data fields, page string, next *string) fields {
	asked := r.URL.Query()
	if asked.Has("cursor") {
		asked.Del("cursor")
		data["First"] = r.path() + "/" + page + "?" + asked.Encode()
	}
	if next != nil {
		asked.Set("cursor", *next)
		data["Next"] = r.path() + "/" + page + "?" + asked.Encode()
	}
	return data
}

// showWrong shows what is wrong with a parameter beside its form, where the reader can mend it. It returns any other error.
func (r *request) showWrong(page string, data fields, err error) error {
	p, ok := errors.AsType[*problem](err)
	if !ok || p.status != http.StatusBadRequest {
		return err
	}
	data["Wrong"] = inReadersWords(p.Detail)
	return r.showOfCollection(p.status, page, data)
}

// inReadersWords names a parameter that a message begins with as the forms do.
func inReadersWords(message string) string {
	name, rest, _ := strings.Cut(message, ": ")
	if label := map[string]string{"q": "Your search", "site": "Site", "from": "Saved from", "to": "Saved up to"}[name]; label != "" {
		return label + ": " + rest
	}
	return message
}
