package export

import (
	"fmt"
	"iter"
	"strconv"
)

func warcName(c Crawl) string { return c.ID + ".warc.gz" }

func (p *product) makeCDXJ(j *job, entries iter.Seq2[*Entry, error], files *fileSet) error {
	index := newIndexer(j, files)
	for e, err := range entries {
		if err == nil {
			err = index.add(e)
		}
		if err != nil {
			return err
		}
	}
	out := &spill{files: files}
	err := writeLines(out, index.lines.each)
	p.body, p.sum = []piece{out.piece(out.size)}, out.sum
	return err
}

// An indexer collects the lines of a CDXJ index.
type indexer struct {
	lines    sorter
	filename string
	line     []byte
}

func newIndexer(j *job, files *fileSet) *indexer {
	return &indexer{lines: sorter{job: j, files: files}, filename: warcName(j.crawl)}
}

// add indexes a response exactly as cdxj-indexer does, down to the spaces, so
// that diff can compare the two. Go and JSON quote printable ASCII alike.
func (x *indexer) add(e *Entry) error {
	if e.Failure != "" {
		return nil
	}
	line := append(append(x.line[:0], surt(e.URL)...), ' ')
	line = append(e.Time.AppendFormat(line, indexTime), ` {"url": `...)
	line = strconv.AppendQuote(line, e.URL)
	if e.MIME != "" {
		line = strconv.AppendQuote(append(line, `, "mime": `...), e.MIME)
	}
	x.line = fmt.Appendf(line, `, "status": "%d", "digest": "%s", "length": "%d", "offset": "%d", "filename": "%s"}`,
		e.Status, e.Digest, e.Length, e.Offset, x.filename)
	return x.lines.add(x.line)
}
