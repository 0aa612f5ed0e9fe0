package export

import (
	"crypto/sha256"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"iter"
	"sort"
	"sync"
)

// A catalog is what has been learnt from reading a crawl's archive so far.
type catalog struct {
	log     *spill
	reading chan struct{} // held by whoever extends it

	mu    sync.Mutex
	head  mark
	marks []mark // a step or more apart: the places from which an earlier version can be found
	tally *tally
}

// A mark is the state of a catalog between two records.
type mark struct {
	offset   int64 // in the archive
	logBytes int64
	logSum   uint32
	digests  digests
}

// digests are what a WACZ must say of the archive. They cover whatever has been
// read, which runs ahead of the records until reading stops at a version.
type digests struct {
	bytes  int64
	sha256 hash.Cloner // not written to once it is in a mark
	crc32  uint32
}

func newCatalog(files *fileSet, sizes sizes) *catalog {
	start := mark{digests: digests{sha256: sha256.New().(hash.Cloner)}}
	return &catalog{
		log: &spill{files: files}, reading: make(chan struct{}, 1),
		head: start, marks: []mark{start}, tally: newTally(sizes.tableRows),
	}
}

func (c *catalog) position() mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.head
}

// advance reads the archive up to a version, a step at a time, so that a giant
// does not keep its place behind the doors for hours.
func (c *catalog) advance(j *job, d *doors, version int64) error {
	for c.position().offset < version {
		if err := take(j.ctx, c.reading); err != nil {
			return err
		}
		if err := c.step(j, d, version); err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) step(j *job, d *doors, version int64) error {
	defer func() { <-c.reading }()
	from := c.position()
	if from.offset >= version {
		return nil
	}
	return j.behind(d, func() error {
		to, err := scan(j, from, version, from.offset+j.sizes.stepBytes, c.record)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.head = to
		if to.offset-c.marks[len(c.marks)-1].offset >= j.sizes.stepBytes {
			c.marks = append(c.marks, to)
		}
		return err
	})
}

// record takes an entry in even when it fails.
func (c *catalog) record(e *Entry, line []byte, after mark) error {
	_, err := c.log.Write(line)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.head.offset, c.head.logBytes, c.head.logSum = after.offset, after.logBytes, after.logSum
	c.tally.add(e)
	c.tally.prune()
	return err
}

// reach returns the mark at a version, with digests that end there.
func (c *catalog) reach(j *job, d *doors, version int64) (mark, error) {
	if err := c.advance(j, d, version); err != nil {
		return mark{}, err
	}
	c.mu.Lock()
	at := c.head
	if at.offset != version || at.digests.bytes != version {
		at = c.marks[sort.Search(len(c.marks), func(i int) bool { return c.marks[i].digests.bytes > version })-1]
	}
	c.mu.Unlock()
	if at.offset == version {
		return at, nil
	}
	err := j.behind(d, func() (err error) {
		at, err = scan(j, at, version, version, func(*Entry, []byte, mark) error { return nil })
		return err
	})
	return at, err
}

// scan reads records from a mark until it has passed stop, and reads nothing
// beyond version. Whatever goes wrong, it returns the mark after the last record.
func scan(j *job, at mark, version, stop int64, record func(_ *Entry, line []byte, after mark) error) (mark, error) {
	source, err := openSource(j, at.offset, version)
	if err != nil {
		return at, err
	}
	defer source.Close()
	read := digester{source: source, digests: at.digests}
	if read.sha256, err = at.digests.sha256.Clone(); err != nil {
		return at, err
	}
	s := newScanner(j.crawl.Seeds, j.yield)
	s.reset(&read, at.offset)
	var line []byte
	for err == nil && at.offset < min(version, stop) {
		var e *Entry
		if e, err = s.next(); err != nil {
			break
		}
		if at.offset = s.offset(); e != nil {
			line = e.appendLine(line[:0])
			at.logBytes += int64(len(line))
			at.logSum = crc32.Update(at.logSum, crc32.IEEETable, line)
			err = record(e, line, at)
		}
	}
	if errors.Is(err, io.ErrUnexpectedEOF) && source.offset == version && version < j.crawl.Version {
		err = ErrNoVersion // It lies inside a record.
	}
	at.digests = read.digests
	return at, err
}

// entries yields the log up to a mark. Each entry is valid until the next.
func (c *catalog) entries(j *job, to mark) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		var e Entry
		for line, err := range c.log.lines(to.logBytes) {
			if err == nil {
				e, err = parseLine(string(line)), j.yield()
			}
			if !yield(&e, err) || err != nil {
				return
			}
		}
	}
}

// A source reads a run of the archive for a job, which has no core meanwhile.
type source struct {
	io.ReadSeekCloser
	job         *job
	offset, end int64
}

func openSource(j *job, from, to int64) (*source, error) {
	s := &source{job: j, offset: from, end: to}
	var err error
	resumed := j.idle(func() { s.ReadSeekCloser, err = j.crawl.Open(j.ctx) })
	if err != nil {
		return nil, err
	}
	if _, err := s.Seek(from, io.SeekStart); err != nil || resumed != nil {
		return nil, errors.Join(resumed, err, s.Close())
	}
	return s, nil
}

func (s *source) Read(p []byte) (n int, err error) {
	if s.offset == s.end {
		return 0, io.EOF
	}
	resumed := s.job.idle(func() { n, err = io.ReadFull(s.ReadSeekCloser, p[:min(int64(len(p)), s.end-s.offset)]) })
	s.offset += int64(n)
	if resumed != nil {
		err = resumed
	}
	return n, err
}

// A digester extends digests by the bytes that they do not cover yet.
type digester struct {
	source *source
	digests
}

func (d *digester) Read(p []byte) (int, error) {
	n, err := d.source.Read(p)
	if fresh := d.source.offset - d.bytes; fresh > 0 {
		p = p[int64(n)-fresh : n]
		d.sha256.Write(p)
		d.crc32 = crc32.Update(d.crc32, crc32.IEEETable, p)
		d.bytes += fresh
	}
	return n, err
}
