package importer

// This file reads a WASAPI list whose pages may shift, and whose locations may expire.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/imported"
	"github.com/harborlight/fairshare/internal/wire"
)

// A list is read up to maxReadings times to get all its files. Up to maxProbes other files tell whether a file's host is well.
const maxReadings, maxProbes = 4, 8

// maxShifts is how many other sizes of page are tried for the files that a list counts and does not name.
const maxShifts = 2

// An identity tells a listed file from the others.
type identity [16]byte

func identityOf(file *wire.ImportFile) identity {
	text := fmt.Appendln(nil, file.Name, file.Checksums)
	if len(file.Checksums) == 0 {
		text = fmt.Appendln(text, file.Size)
		for _, location := range file.Locations {
			path, _, _ := strings.Cut(location, "?") // A signature differs at each reading.
			text = fmt.Appendln(text, path)
		}
	}
	sum := sha256.Sum256(text)
	return identity(sum[:])
}

// walk reads the list's pages for as long as visit returns true.
func (s *source) walk(ctx context.Context, first string, visit func(url string, p page) bool) error {
	seen := map[[sha256.Size]byte]bool{}
	for url, urlBytes := first, 0; ; urlBytes += len(url) {
		key := sha256.Sum256([]byte(url))
		if seen[key] || len(seen) == imported.MaxFiles || urlBytes > maxPageBytes {
			return blameSource("the list's pages do not end")
		}
		seen[key] = true
		p, err := s.page(ctx, url)
		if err != nil || !visit(url, p) || p.Next == "" {
			return err
		}
		if url, err = weburl.Resolve(url, p.Next); err != nil || len(url) > maxListedURLBytes {
			return blameSource("the list's next page has no valid URL")
		}
	}
}

// A reading is what one pass through a list's pages has shown.
type reading struct {
	entries         int
	pages, longest  int  // the latter in entries
	twice           int  // entries that repeat one of their own page
	least, latest   int  // of its counts
	changed, shrank bool // its count. Only a file that leaves makes the pages skip another
	met, added      bool // a known file, and a new one after that
	filled          bool // a new file lay between known ones, so an earlier reading may have skipped it
}

func (r *reading) count(n int) {
	if r.latest > 0 {
		r.changed, r.shrank, r.least = r.changed || n != r.latest, r.shrank || n < r.latest, min(r.least, n)
	} else {
		r.least = n
	}
	r.latest = n
}

// lacks returns by how many files some different ones fall short of the list's count.
func (r *reading) lacks(distinct int) int { return max(0, r.least-r.twice-distinct) }

func (r *reading) see(isNew bool) {
	r.entries++
	r.filled, r.added, r.met = r.filled || r.added && !isNew, r.added || r.met && isNew, r.met || !isNew
}

// isEnough takes how many different files were known before the reading and after it. Files that arrive
// meanwhile need not be among them. A list that has changed is read twice, since growth can hide that a file has left.
func (r *reading) isEnough(before, after int) bool {
	switch {
	case !r.shrank && after >= r.least:
		return !r.changed || before > 0
	case r.entries < r.least:
		return false
	}
	return after == before || before > 0 && r.changed && !r.filled // A list may name a file twice.
}

// files yields each of this import's files once. If the list's count shows that its pages have shifted, it reads them again.
// It sets listed and unlisted once it has yielded all.
func (s *source) files(ctx context.Context) iter.Seq2[*wire.ImportFile, error] {
	return func(yield func(*wire.ImportFile, error) bool) {
		s.pages = map[identity]string{}
		l := lister{source: s, others: map[identity]struct{}{}, yield: yield}
		if err := l.readAll(ctx); err != nil && err != errUnwanted {
			yield(nil, err)
		}
	}
}

var errUnwanted = errors.New("no further file is wanted")

// A lister has what all readings of a list have shown.
type lister struct {
	*source
	others map[identity]struct{} // the files that are not this import's
	yield  func(*wire.ImportFile, error) bool
}

func (l lister) distinct() int { return len(l.pages) + len(l.others) }

func (l lister) readAll(ctx context.Context) error {
	for range maxReadings {
		known := l.distinct()
		r, err := l.read(ctx, l.list)
		if err != nil {
			return err
		} else if r.isEnough(known, l.distinct()) {
			err = l.readShifted(ctx, &r)
			l.listed, l.unlisted = l.distinct(), r.lacks(l.distinct())
			return err
		}
	}
	return blameSource("the list keeps changing, or its count is more than the %d files that it gives", l.distinct())
}

// readShifted looks for what a reading lacks on shorter pages. Of two files that tie in the server's order
// at a page's end, one may be on both pages and the other on neither, however often they are read.
func (l lister) readShifted(ctx context.Context, r *reading) error {
	for size := r.longest - 1; r.pages > 1 && size >= max(1, r.longest-maxShifts) && r.lacks(l.distinct()) > 0; size-- {
		if _, err := l.read(ctx, withPageSize(l.list, size)); errors.As(err, new(sourceError)) { // The server need not know that parameter.
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// withPageSize leaves the other parameters as they are written.
func withPageSize(list string, size int) string {
	path, query, _ := strings.Cut(list, "?")
	kept := slices.DeleteFunc(strings.Split(query, "&"), func(p string) bool { return p == "" || strings.HasPrefix(p, "page_size=") })
	return path + "?" + strings.Join(append(kept, fmt.Sprint("page_size=", size)), "&")
}

// read goes once through the pages from a first, and yields the files that are new.
func (l lister) read(ctx context.Context, first string) (r reading, _ error) {
	var failure error
	err := l.walk(ctx, first, func(url string, p page) bool {
		failure = l.readPage(ctx, &r, url, p)
		return failure == nil
	})
	return r, cmp.Or(err, failure)
}

func (l lister) readPage(ctx context.Context, r *reading, url string, p page) error {
	if n, err := strconv.Atoi(strings.Trim(string(p.Count), `"`)); err == nil {
		r.count(n)
	}
	onPage, before := map[identity]bool{}, r.entries
	for file, own := range l.entries(url, p) {
		id, had := identityOf(file), l.distinct()
		if own {
			l.pages[id] = url
		} else {
			l.others[id] = struct{}{}
		}
		if onPage[id] {
			r.twice++
		}
		isNew := l.distinct() > had
		onPage[id] = true
		if r.see(isNew); own && isNew && !l.yield(file, nil) {
			return errUnwanted
		} else if err := l.makeRoom(ctx, l.distinct()); err != nil {
			return err
		}
	}
	r.pages, r.longest = r.pages+1, max(r.longest, r.entries-before)
	return nil
}

// makeRoom is called as a list's entries grow to some number.
func (s *source) makeRoom(ctx context.Context, entries int) error {
	switch {
	case len(s.pages) > 2*imported.MaxFiles, entries > 2*crawl.MaxListImports*imported.MaxFiles:
		return blameSource("the list has too many files; import it in parts, or filter it")
	case entries > usualEntries:
		return s.grow(ctx)
	}
	return ctx.Err()
}

// refresh reads the page that lists a file again, and all pages if the file is not where it was.
func (s *source) refresh(ctx context.Context, id identity) error {
	defer s.shrink()
	reread := func() error {
		url, listed := s.pages[id]
		if !listed {
			url = s.list
		}
		p, err := s.page(ctx, url)
		s.fresh = map[identity][]string{}
		room := usualPageBytes
		for file, own := range s.entries(url, p) {
			if listed := identityOf(file); own && (listed == id || len(s.fresh) > 0 && room > 0) { // Files are taken in order.
				s.fresh[listed], room = file.Locations, room-100-len(strings.Join(file.Locations, ""))
			}
		}
		return err
	}
	if s.pages != nil && reread() == nil {
		if _, found := s.fresh[id]; found || s.pages[id] == "" {
			return nil
		}
	}
	for _, err := range s.files(ctx) {
		if err != nil {
			return err
		}
	}
	return reread()
}

// obtain calls use with a file's body. It returns a problem only if the file itself is to blame: it fails at fresh
// locations after the list has answered, and its host either refuses it for good or serves other files.
func (s *source) obtain(ctx context.Context, file *wire.ImportFile, use func(io.Reader) error) (problem, _ error) {
	id, troubled := identityOf(file), ""
	for round := 0; ; round++ {
		locations := s.fresh[id]
		if locations == nil {
			locations = file.Locations
		}
		problem, troubled = blameSource("it has no http or https location"), ""
		for _, location := range locations {
			problem = s.get(ctx, location, use)
			if failure, failed := errors.AsType[sourceError](problem); !failed {
				return nil, problem
			} else if failure.tries == troubleTries {
				troubled = weburl.Origin(location)
			}
		}
		switch {
		case round == 2, round == 1 && troubled == "":
			return problem, nil
		case round == 1 && !s.servesOthers(ctx, troubled, id):
			return nil, blameSource("%s: %w", file.Name, problem)
		}
		if err := s.refresh(ctx, id); err != nil {
			return nil, err
		}
	}
}

// servesOthers reports whether an origin answers for some other file of the list.
func (s *source) servesOthers(ctx context.Context, origin string, but identity) (serves bool) {
	defer s.shrink()
	probes := 0
	err := s.walk(ctx, s.list, func(url string, p page) bool {
		for file := range s.entries(url, p) {
			i := slices.IndexFunc(file.Locations, func(location string) bool { return weburl.Origin(location) == origin })
			if i >= 0 && identityOf(file) != but && !serves && probes < maxProbes {
				probes, serves = probes+1, s.getWithin(ctx, 1, file.Locations[i], func(io.Reader) error { return nil }) == nil
			}
		}
		return !serves && probes < maxProbes
	})
	return serves && err == nil
}
