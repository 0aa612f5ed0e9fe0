package export

// This file lists the files that a crawl has failed to save, by the pages that need them.
//
// An entry names only the first page that led to its URL, and a style sheet is needed by thousands. So the pages are read
// again, but only if the index shows that a file is missing. The answer is kept like an output's layout.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

const (
	examplePages = 3
	parallelRead = 8
	// A reference from one file to another takes about referenceBytes, and a file fileBytes beside its texts.
	referenceBytes, fileBytes = 16, 500
)

// A Problem is a file that pages need, and that the archive lacks. api.MissingFile explains the fields.
type Problem struct {
	URL      string
	Role     string
	Why      string
	Pages    int64
	Examples []string
}

// Problems are those of one crawl, together with the crawls that it retries. Nobody may change them.
type Problems struct {
	Problems []Problem // the one that spoils most pages first
	Sampled  bool
}

// Embeds reads saved responses, of which a limit bounds the bytes. See package embeds.
type Embeds struct {
	Of         func(url string, response []byte, limit int) []string
	Roles      func(url string, response []byte, limit int, see func(url, role string))
	RoleByName func(url string) string
}

// Problems takes a crawl that has its Earlier crawls, and whose Originals locates any crawl.
func (e *Exporter) Problems(ctx context.Context, c Crawl, embeds Embeds) (*Problems, error) {
	j, err := e.newJob(ctx, c, c.Version, nil)
	if err != nil {
		return nil, err
	}
	b, release, err := j.build(layoutKey{c.ID, "problems", strconv.FormatInt(j.size(), 10)}, j, func(j job) ([]piece, error) { return findProblems(j, embeds) })
	if err != nil {
		return nil, err
	}
	defer release()
	if err := b.await(ctx, nil, c.Version); err != nil {
		return nil, err
	}
	return b.pieces[0].problems, nil
}

// A neededFile is one that is missing, or that may need others: a style sheet, a frame or a redirect.
type neededFile struct {
	Problem // Why is empty unless it is missing

	record   index.Entry
	crawl    string
	needs    []*neededFile
	neededBy []*neededFile
	spoils   bool  // it is missing, or needs one that spoils
	hasRole  bool  // a page has been searched for that
	counted  int64 // the number of the last page that has come to it
}

// A review is the work on one list of problems.
type review struct {
	job
	embeds  Embeds
	records *archive.Records

	mu      sync.Mutex               // guards room, sampled and the files' roles while records are read
	files   map[string]*neededFile   // by URL
	ledTo   map[string][]*neededFile // by the URL that first led to them. Only this shows what scripts have asked for
	room    int                      // in bytes
	sampled bool
}

func findProblems(j job, embeds Embeds) ([]piece, error) {
	r := &review{job: j, embeds: embeds, files: map[string]*neededFile{}, ledTo: map[string][]*neededFile{}, room: j.sizes.reviewBytes}
	r.records = j.index.Records(j.ctx, j.crawl.Originals).NeedingAll()
	var pages int64
	err := r.eachEntry(func(p *crawlPart, e *index.Entry) error {
		if e.IsPage() && e.IsHTML() {
			pages++
		}
		return r.noteMissing(p, e)
	})
	if err == nil && len(r.files) > 0 {
		r.room += j.sizes.reviewBytes
		if err = r.connectFiles(); err == nil {
			err = r.countPages(pages)
		}
	}
	found, memory := &Problems{Problems: []Problem{}, Sampled: r.sampled}, 0
	for _, f := range r.files {
		if f.Why != "" && f.Pages > 0 {
			f.Role = cmp.Or(f.Role, embeds.RoleByName(f.URL))
			found.Problems, memory = append(found.Problems, f.Problem), memory+fileBytes+len(f.URL)+len(strings.Join(f.Examples, ""))
		}
	}
	slices.SortFunc(found.Problems, func(a, b Problem) int { return cmp.Or(cmp.Compare(b.Pages, a.Pages), strings.Compare(a.URL, b.URL)) })
	return []piece{{memory: int64(fileBytes + memory), problems: found}}, err
}

// eachEntry goes through the parts, the latest first.
func (r *review) eachEntry(see func(*crawlPart, *index.Entry) error) error {
	for i := range slices.Backward(r.parts) {
		p := &r.parts[i]
		err := r.each(r.ctx, p.Crawl.own(), func(e *index.Entry) bool { return !e.IsRobots() }, func(e *index.Entry) error { return see(p, p.asFound(e)) })
		if err != nil {
			return err
		}
	}
	return nil
}

// own returns the crawl without the records of others.
func (c Crawl) own() Crawl {
	c.Earlier, c.Originals = nil, nil
	return c
}

// asFound makes an embed of a retry's seed that was one.
func (p *crawlPart) asFound(e *index.Entry) *index.Entry {
	if p.Retry.WasEmbed(crawl.Entry{Path: e.Hops, Seed: uint32(e.Seed)}) {
		e.Hops = string(crawl.HopEmbed) + e.Hops
	}
	return e
}

// mayBeEmbedded is also true of a linked file, since an entry has only the first way to its URL.
func mayBeEmbedded(e *index.Entry) bool { return e.IsEmbed() || crawl.IsNamedLikeAFile(e.URL) }

// whyMissing is empty for a response that is what was asked for.
func whyMissing(e *index.Entry) string {
	switch {
	case e.Failure != "":
		return e.Failure
	case e.Kind == index.KindChallenge:
		return "bot_filter"
	case e.IsError():
		return strconv.FormatInt(e.Status, 10)
	case e.Worth() == index.Doubtful:
		return "not_the_file"
	case e.NeedsRetry():
		return "truncated"
	}
	return ""
}

func (r *review) noteMissing(p *crawlPart, e *index.Entry) error {
	why := whyMissing(e)
	if why == "" || !mayBeEmbedded(e) {
		return nil
	}
	for i := range r.parts {
		if other := &r.parts[i]; other != p {
			if again, err := other.view.Find(r.ctx, e.Name()); err != nil || again.URL != "" && whyMissing(other.asFound(&again)) == "" {
				return err
			}
		}
	}
	r.note(p, e, why)
	return nil
}

// note keeps the first entry that it gets of each URL.
func (r *review) note(p *crawlPart, e *index.Entry, why string) {
	f := r.files[e.URL]
	if !r.takeRoom(fileBytes + 2*len(e.URL) + len(e.Via)) {
		return
	} else if f == nil {
		f = &neededFile{Problem: Problem{URL: strings.Clone(e.URL), Why: strings.Clone(why)}, crawl: p.ID}
		if r.files[f.URL] = f; why == "" {
			f.record = readable(e)
		}
	}
	if e.IsEmbed() && e.Via != "" && (f.Why != "") == (why != "") {
		via := strings.Clone(e.Via)
		r.ledTo[via] = append(r.ledTo[via], f)
	}
}

// readable has what it takes to read an entry's record, and shares no memory with the index.
func readable(e *index.Entry) index.Entry {
	kept := index.Entry{Time: e.Time, URL: e.URL, Status: e.Status, MIME: e.MIME, Digest: e.Digest, Original: e.Original, Offset: e.Offset, Length: e.Length}
	return index.Decode(string(kept.Append(nil)))
}

func (r *review) takeRoom(bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if bytes > r.room {
		r.sampled = true
		return false
	}
	r.room -= bytes
	return true
}

// connectFiles finds the files through which a page can come to a missing one.
func (r *review) connectFiles() error {
	err := r.eachEntry(func(p *crawlPart, e *index.Entry) error {
		if mayBeEmbedded(e) && whyMissing(e) == "" && archive.MayNameURLs(e) {
			r.note(p, e, "")
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.room += r.sizes.reviewBytes
	files := slices.Collect(maps.Values(r.files))
	err = inParallel(len(files), func(i int) (err error) {
		if f := files[i]; f.Why == "" {
			if f.needs, err = r.read(f.crawl, &f.record); !r.takeRoom(referenceBytes * len(f.needs)) {
				f.needs = nil
			}
		}
		return err
	})
	var spoiling []*neededFile
	for _, f := range files {
		f.needs = append(f.needs, r.ledTo[f.URL]...)
		for _, needed := range f.needs {
			needed.neededBy = append(needed.neededBy, f)
		}
		if f.Why != "" {
			spoiling = append(spoiling, f)
		}
	}
	for ; len(spoiling) > 0; spoiling = spoiling[1:] {
		if f := spoiling[0]; !f.spoils {
			f.spoils, spoiling = true, append(spoiling, f.neededBy...)
		}
	}
	return err
}

func inParallel(n int, work func(i int) error) error {
	group, failed := contain.WithContext(context.Background())
	group.SetLimit(parallelRead)
	for i := 0; i < n && failed.Err() == nil; i++ {
		group.Go(func() error { return work(i) })
	}
	return group.Wait()
}

// read returns those of the files that a record names.
func (r *review) read(crawl string, e *index.Entry) (named []*neededFile, err error) {
	var waited error
	_, err = r.records.Texts(crawl, e, func(response []byte, limit int) []string {
		waited = r.compute(func() {
			defer func() { _ = recover() }() // What one crawl has archived must not take the ledger down.
			urls := r.embeds.Of(e.URL, response, limit)
			slices.Sort(urls)
			for _, url := range slices.Compact(urls) {
				if f := r.files[url]; f != nil {
					named = append(named, f)
				}
			}
			if e.IsHTML() && r.lackRoles(named) {
				r.embeds.Roles(e.URL, response, limit, r.noteRole)
			}
		})
		return nil
	})
	return named, cmp.Or(err, waited)
}

// lackRoles is true only once for each missing file.
func (r *review) lackRoles(files []*neededFile) (lack bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range files {
		lack, f.hasRole = lack || f.Why != "" && !f.hasRole, true
	}
	return lack
}

func (r *review) noteRole(url, role string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f := r.files[url]; f != nil {
		f.Role = cmp.Or(f.Role, role)
	}
}

// A reviewedPage is one that is yet to be counted.
type reviewedPage struct {
	record index.Entry
	crawl  string // empty if it is not read
	needs  []*neededFile
}

// countPages reads all pages, or an even sample of them. The others count for the files that they were the first to lead to.
func (r *review) countPages(all int64) error {
	every := 1 + (all-1)/r.sizes.reviewPages
	r.sampled = r.sampled || every > 1
	var seen, counted int64
	var batch []reviewedPage
	flush := func() error {
		err := inParallel(len(batch), func(i int) (err error) {
			if page := &batch[i]; page.crawl != "" {
				page.needs, err = r.read(page.crawl, &page.record)
			}
			return err
		})
		err = cmp.Or(err, r.compute(func() {
			for _, page := range batch {
				counted++
				countPage(counted, page.record.URL, append(page.needs, r.ledTo[page.record.URL]...))
			}
		}))
		batch = batch[:0]
		return err
	}
	retried := map[string]bool{} // the pages that a later part has counted
	err := r.eachEntry(func(p *crawlPart, e *index.Entry) error {
		if !e.IsPage() || !e.IsHTML() || retried[e.URL] {
			return nil
		}
		isRead := seen%every == 0
		if seen++; !isRead && r.ledTo[e.URL] == nil {
			return nil
		}
		page := reviewedPage{record: readable(e)}
		if isRead {
			page.crawl = p.ID
		}
		if p != &r.parts[0] {
			retried[page.record.URL] = true
		}
		if batch = append(batch, page); len(batch) < 8*parallelRead {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// countPage adds a page to each missing file that it comes to, once.
func countPage(number int64, url string, needs []*neededFile) {
	for ; len(needs) > 0; needs = needs[1:] {
		f := needs[0]
		if !f.spoils || f.counted == number {
			continue
		}
		f.counted, needs = number, append(needs, f.needs...)
		if f.Pages++; f.Why != "" && len(f.Examples) < examplePages {
			f.Examples = append(f.Examples, url)
		}
	}
}
