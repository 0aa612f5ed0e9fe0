package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// An Output is one version of one format. It can be written whole at once, and is
// an io.ReadSeeker once it has been laid out. It must be closed.
type Output struct {
	Version int64
	// Tag differs between outputs that differ, even if they are of the same
	// version: nodes may run different releases.
	Tag string
	// AsOf has what decides its bytes besides its version, if anything: the text for a report's Crawl.AsOf, or the name of an edition.
	AsOf string
	Size int64 // once it has been laid out

	large  bool  // unless it is a WACZ
	first  int64 // the size of a WACZ's first member, once Large has been called
	job    job
	format Format
	texts  []text // all of it, unless it is a WACZ
	layout *build

	offset  int64
	current []byte                       // the bytes from offset on, as far as they are at hand
	next    func() ([]byte, error, bool) // what follows them
	stop    func()                       // ends next
	release func()                       // of the layout
}

// Open returns an output of c as it was at a version. It fails with *Pending if
// giveUp delivers while an old archive is being indexed. The Output is bound to ctx.
func (e *Exporter) Open(ctx context.Context, c Crawl, format Format, version int64, giveUp <-chan time.Time) (*Output, error) {
	if version > c.Version {
		return nil, archive.ErrNoVersion
	}
	j, err := e.newJob(ctx, c, version, giveUp)
	if err != nil {
		return nil, err
	}
	if c.Originals != nil && format != FormatText {
		needs, err := j.needsAt(version)
		if err == nil {
			j.embeds, err = j.borrowEmbeds(needs, version, giveUp)
		}
		if err != nil {
			return nil, err
		}
	}
	if out, err := j.openEarly(format, version, giveUp); out != nil || err != nil {
		return out, err
	}
	return j.resolve(format, version, false, giveUp)
}

// resolve returns the output once its originals have been looked up, or before that if it can begin early.
func (j job) resolve(format Format, version int64, early bool, giveUp <-chan time.Time) (*Output, error) {
	release, err := j.beginResolving(early)
	if err != nil {
		return nil, err
	}
	mayBeEarly := j.mayBeEarly(format)
	if mayBeEarly {
		giveUp = time.After(resolvePatience)
	}
	if err = j.awaitResolved(giveUp); mayBeEarly && errors.As(err, new(*Pending)) {
		texts := []text{ownRecords, originalRecords}
		if format == FormatText { // Each page looks its own original up.
			texts = []text{pages(index.ByOffset, "")}
		}
		return &Output{Version: version, AsOf: j.edition, Tag: j.earlyTag(j.state), large: true, job: j, format: format, texts: texts, stop: release, release: func() {}}, nil
	}
	if release(); err != nil {
		return nil, err
	}
	return j.output(format, version)
}

func (j job) output(format Format, version int64) (*Output, error) {
	c, e := j.crawl, j.Exporter
	j.apart = format == FormatWACZ && c.Originals == nil
	o := &Output{Version: version, AsOf: j.edition, job: j, format: format, stop: func() {}, release: func() {}}
	urls, sum := c.URLs, crc32.Update(e.release, crc32.IEEETable, fmt.Append(nil, c.Originals != nil, c.Retried, c.Text != nil))
	if borrowed := cmp.Or(j.resolved, j.embeds); borrowed != nil {
		sum += borrowed.digest
	}
	for _, earlier := range c.Earlier {
		urls, sum = urls+earlier.URLs, crc32.Update(sum, crc32.IEEETable, fmt.Append(nil, earlier.ID, earlier.Version))
	}
	o.large = urls > e.sizes.largeURLs
	switch format {
	case FormatWARC:
		o.large, o.texts = true, []text{ownRecords, originalRecords}
	case FormatText: // A page costs as much as a thousand rows.
		o.large, o.texts = urls > e.sizes.largeURLs/1000, []text{pages(index.ByOffset, "")}
	case FormatLog:
		o.texts = []text{listing{from: index.ByOffset, render: renderLog}.chunks}
	case FormatCDXJ:
		o.texts = []text{listing{from: index.ByURL, render: renderCDXJ}.chunks}
	case FormatReport:
		opening, err := j.openReport()
		if err != nil {
			return nil, err
		}
		o.texts = reportTexts(opening)
		sum = crc32.Update(sum+uint32(len(c.Seeds)), crc32.IEEETable, opening) // these change without a new version
	}
	o.Tag = fmt.Sprintf("%d-%08x", version, sum)
	if format == FormatReport {
		o.AsOf = c.Now()
		o.Tag += "-" + o.AsOf
	} else if format == FormatWARC || format == FormatText {
		if same, err := j.continues(c.Resumes); err != nil {
			return nil, err
		} else if same {
			o.Tag = c.Resumes
		}
	}
	return o, nil
}

// Large reports whether laying it out takes seconds or minutes. For a WACZ with originals it reads the index.
func (o *Output) Large() (_ bool, err error) {
	if o.format != FormatWACZ {
		return o.large, nil
	}
	if o.first = o.job.parts[0].view.Version; o.job.apart {
		return o.job.isLarge(o.first), nil
	}
	o.first, err = o.job.sizeWithOriginals()
	return o.job.isLarge(o.first), err
}

// Salvage writes the sound records of a damaged crawl.
func (e *Exporter) Salvage(ctx context.Context, c Crawl, w io.Writer) error {
	return e.index.Salvage(ctx, c.Source, w)
}

func (o *Output) beginLayout() error {
	if o.layout != nil {
		return nil
	}
	texts := o.texts
	layout, release, err := o.job.build(layoutKey{o.job.crawl.ID, o.format, o.Tag}, o.job, func(j job) ([]piece, error) {
		if texts == nil {
			return layOutWACZ(j)
		}
		return measure(j, texts, nil)
	})
	if err == nil {
		o.layout, o.release = layout, release
	}
	return err
}

// LayOut finds out where each of the output's bytes comes from. It fails with *Pending if giveUp delivers first.
func (o *Output) LayOut(giveUp <-chan time.Time) error {
	if err := o.beginLayout(); err != nil {
		return err
	}
	if err := o.layout.await(o.job.ctx, giveUp, o.Version); err != nil {
		return naming(o.job.edition, err)
	}
	o.Size = 0
	for _, p := range o.layout.pieces {
		o.Size += p.size
	}
	return nil
}

// Stream writes all of an output that Large has found so, and begins at once.
func (o *Output) Stream(w io.Writer) error {
	if o.format == FormatWACZ {
		return o.streamWACZ(w)
	}
	for _, t := range o.texts {
		for c, err := range t(o.job, "") {
			if err == nil {
				_, err = w.Write(c.data)
			}
			if err != nil {
				return err
			}
		}
		if err := o.job.awaitResolved(nil); err != nil {
			return err
		}
	}
	return nil
}

// streamWACZ lays the package out while it sends the WARC, which is the first member.
func (o *Output) streamWACZ(w io.Writer) error {
	err := o.beginLayout()
	var opening []piece
	if err == nil {
		opening, err = openWACZ(o.job, o.first)
	}
	if err != nil {
		return err
	}
	if err := o.copy(w, opening, 0); err != nil {
		return err
	}
	if err := o.LayOut(nil); err != nil {
		return err
	}
	var sent int64
	for _, p := range opening {
		sent += p.size
	}
	return o.copy(w, o.layout.pieces, sent)
}

func (o *Output) copy(w io.Writer, pieces []piece, offset int64) error {
	for data, err := range o.from(pieces, offset) {
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// from yields the bytes of some pieces from an offset on.
func (o *Output) from(pieces []piece, offset int64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, p := range pieces {
			if offset < p.size {
				for data, err := range p.from(o.job, offset) {
					if !yield(data, err) || err != nil {
						return
					}
				}
			}
			offset = max(0, offset-p.size)
		}
	}
}

// Read implements io.Reader.
func (o *Output) Read(p []byte) (int, error) {
	if o.next == nil {
		o.next, o.stop = iter.Pull2(o.from(o.layout.pieces, o.offset))
	}
	for len(o.current) == 0 {
		data, err, more := o.next()
		if err != nil {
			return 0, err
		}
		if !more {
			return 0, io.EOF
		}
		o.current = data
	}
	n := copy(p, o.current)
	o.current, o.offset = o.current[n:], o.offset+int64(n)
	return n, nil
}

// Seek implements io.Seeker.
func (o *Output) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += o.offset
	case io.SeekEnd:
		offset += o.Size
	}
	if offset < 0 {
		return 0, errors.New("seek before the start of the output")
	}
	o.stop()
	o.offset, o.current, o.next = offset, nil, nil
	return offset, nil
}

// Close must be called once.
func (o *Output) Close() {
	o.stop()
	o.release()
}
