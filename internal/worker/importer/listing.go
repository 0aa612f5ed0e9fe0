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
func (s *source) walk(ctx context.Context, visit func(url string, p page) bool) error {
	seen := map[[sha256.Size]byte]bool{}
	for url, urlBytes := s.list, 0; ; urlBytes += len(url) {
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
func (s *source) files(ctx context.Context) iter.Seq2[*wire.ImportFile, error] {
	return func(yield func(*wire.ImportFile, error) bool) {
		s.pages = map[identity]string{}
		others := map[identity]struct{}{}
		distinct := func() int { return len(s.pages) + len(others) }
		for range maxReadings {
			var r reading
			var failure error
			wanted, known := true, distinct()
			err := s.walk(ctx, func(url string, p page) bool {
				if n, err := strconv.Atoi(strings.Trim(string(p.Count), `"`)); err == nil {
					r.count(n)
				}
				for file, own := range s.entries(url, p) {
					id, had := identityOf(file), distinct()
					if own {
						s.pages[id] = url
					} else {
						others[id] = struct{}{}
					}
					isNew := distinct() > had
					r.see(isNew)
					wanted = !own || !isNew || yield(file, nil)
					if failure = s.makeRoom(ctx, distinct()); failure != nil || !wanted {
						return false
					}
				}
				return true
			})
			if err = cmp.Or(err, failure); err != nil && wanted {
				yield(nil, err)
			}
			if err != nil || !wanted || r.isEnough(known, distinct()) {
				return
			}
		}
		yield(nil, blameSource("the list keeps changing, or its count is more than the %d files that it gives", distinct()))
	}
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
	err := s.walk(ctx, func(url string, p page) bool {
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
