package server

// A walk is one client's way through the pages of WASAPI's list. Each link to a next page says which file
// came last, so nothing that is deleted or sealed meanwhile shifts the pages, and any coordinator can go on.

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
)

const (
	// listingLife is how long a walk's later pages may come from what was found for an earlier one.
	listingLife = 5 * time.Minute
	// maxListed bounds the files that a listing keeps, at about 300 bytes each. A walk that has passed them makes another.
	maxListed = 100_000
	// maxUnshown is half of the minute that clients are told to allow.
	maxUnshown = 30 * time.Second
	endOfWalk  = "end"
)

// A cursor says how far a walk has got.
type cursor struct {
	walk   string     // random, so that only a listing that was made since the walk began has it
	passed int        // files
	lacks  string     // one crawl whose files the walk has had to leave out
	after  sealedFile // only its time and name
}

func (c cursor) String() string {
	return fmt.Sprintf("%s.%d.%s.%d.%s", c.walk, c.passed, c.lacks, c.after.Sealed.Unix(), c.after.Name)
}

// parseCursor begins a walk if the text is empty.
func parseCursor(text string) (c cursor, ok bool) {
	fields := strings.SplitN(text, ".", 5)
	if len(fields) != 5 {
		return cursor{walk: rand.Text()}, text == ""
	}
	passed, passedErr := strconv.ParseUint(fields[1], 10, 40)
	sealed, sealedErr := strconv.ParseUint(fields[3], 10, 36)
	c = cursor{fields[0], int(passed), fields[2], sealedFile{Sealed: time.Unix(int64(sealed), 0), Name: fields[4]}}
	return c, passedErr == nil && sealedErr == nil && (c.lacks == "" || catalog.IsID(c.lacks))
}

// bySealing is the list's order, in which new files come last.
func bySealing(a, b sealedFile) int {
	return cmp.Or(a.Sealed.Compare(b.Sealed), strings.Compare(a.Name, b.Name))
}

// A listing is the first files that follow a cursor. It does not change once it has been made.
type listing struct {
	query   string // the URL of its first page
	from    cursor
	limit   int
	files   []sealedFile
	count   int // of the files on all pages
	damaged []string
	unshown string // a crawl
}

func (l *listing) add(files []sealedFile) {
	for _, f := range files {
		if bySealing(f, l.from.after) > 0 {
			l.files, l.count = append(l.files, f), l.count+1
		}
	}
	if len(l.files) >= 2*l.limit {
		l.trim()
	}
}

// noteUnshown looks for a file that will appear with a time so early that a client who asks for new files would pass over it.
func (l *listing) noteUnshown(c ledger.Crawl) {
	if c.UnshownSince != 0 && time.Since(time.Unix(c.UnshownSince, 0)) > maxUnshown {
		l.unshown = c.ID
	}
}

func (l *listing) trim() {
	slices.SortFunc(l.files, bySealing)
	l.files = l.files[:min(len(l.files), l.limit)]
}

func (l *listing) isWhole() bool { return l.from.passed+len(l.files) == l.count }

// start returns the index of the first file of a page. Without a cursor, that goes by the page's number.
func (l *listing) start(in *webdataInput) int {
	if in.Cursor == "" {
		return (in.Page-1)*in.PageSize - l.from.passed
	}
	return sort.Search(len(l.files), func(i int) bool { return bySealing(l.files[i], in.cursor.after) > 0 })
}

func (l *listing) has(in *webdataInput) bool {
	return bySealing(in.cursor.after, l.from.after) >= 0 && (l.isWhole() || l.start(in)+in.PageSize <= len(l.files))
}

// lacks returns one crawl whose files a walk has had to leave out, or "".
func (l *listing) lacks(in *webdataInput) string {
	if len(l.damaged) > 0 {
		return l.damaged[0]
	}
	return cmp.Or(in.cursor.lacks, l.unshown)
}

// page returns a page that the listing has, and the cursor of the next unless there is none.
func (l *listing) page(in *webdataInput) (files []sealedFile, next string) {
	from := min(len(l.files), l.start(in))
	to := min(len(l.files), from+in.PageSize)
	c := cursor{walk: l.from.walk, passed: l.from.passed + to, lacks: l.lacks(in), after: sealedFile{Sealed: time.Unix(0, 0)}}
	switch {
	case c.passed < l.count:
		c.after = l.files[to-1]
	case c.lacks != "":
		c.walk = endOfWalk
	default:
		return l.files[from:to], ""
	}
	return l.files[from:to], c.String()
}

// listings hold each tenant's latest. Making one may read a record from the store
// for every old crawl, which is too much to do for each page.
type listings struct {
	byTenant sync.Map
	limit    int // in place of maxListed, for tests
}

func (l *listings) remember(tenant string, found *listing) {
	if last, _ := l.byTenant.Swap(tenant, found); last == found {
		return
	}
	unheld := weak.Make(found) // or a list that has been replaced would stay until its timer fires
	time.AfterFunc(listingLife, func() { l.byTenant.CompareAndDelete(tenant, unheld.Value()) })
}

// find returns a listing that has the page which is asked for. It calls read to fill each that it has to make.
func (l *listings) find(tenant string, in *webdataInput, read func(*listing) error) (*listing, error) {
	query := *in.pageURL(1, "")
	if last, ok := l.byTenant.Load(tenant); ok {
		if last := last.(*listing); last.query == query && last.from.walk == in.cursor.walk && last.has(in) {
			return last, nil
		}
	}
	limit := max(cmp.Or(l.limit, maxListed)/in.PageSize, 1) * in.PageSize
	for from := in.cursor; ; {
		found := &listing{query: query, from: from, limit: limit, count: from.passed}
		if err := read(found); err != nil {
			return nil, err
		}
		if found.trim(); found.isWhole() || found.start(in) < len(found.files) {
			return found, nil
		}
		from.passed, from.after = from.passed+limit, found.files[limit-1] // on to a far page's number
	}
}

func (s *Server) listingFor(ctx context.Context, caller Caller, in *webdataInput) (*listing, error) {
	return s.listings.find(caller.Tenant, in, func(found *listing) error { return s.readFiles(ctx, caller, in, found) })
}
