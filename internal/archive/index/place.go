package index

import (
	"bufio"
	"fmt"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A Place says where in which crawl's WARC a response record lies, and when that was captured.
type Place struct {
	Crawl          string
	Offset, Length int64
	Time           time.Time
	URL, Digest    string // of the entry that names it
}

func (p Place) String() string {
	return fmt.Sprintf("%s/%d/%d/%d", p.Crawl, p.Offset, p.Length, p.Time.UnixMilli())
}

// IsEmbed reports whether the URL was fetched as an embed.
func (e *Entry) IsEmbed() bool { return crawl.Entry{Path: e.Hops}.IsEmbed() }

// IsRevisit reports whether the entry's record leaves out its payload, because another crawl has that.
func (e *Entry) IsRevisit() bool { return e.Original != "" }

// Payload returns the place of the record that has the payload of one of a crawl's entries: its own, or its original.
func (e *Entry) Payload(crawl string) Place {
	if f := strings.Split(e.Original, "/"); len(f) == 4 {
		return Place{f[0], number(f[1]), number(f[2]), time.UnixMilli(number(f[3])).UTC(), e.URL, e.Digest}
	}
	return e.Place(crawl)
}

// Place returns that of the entry's own record.
func (e *Entry) Place(crawl string) Place {
	return Place{crawl, e.Offset, e.Length, e.Time, e.URL, e.Digest}
}

// Names reports whether a record, whose header it reads, is the one that should lie there. Gzip's
// checksum cannot tell that, since another object that has taken the name of the right one has sound records too.
func (p Place) Names(record *bufio.Reader) bool {
	header, err := new(Foreign).readHeader(record)
	if err != nil {
		return false
	}
	url := header.get("WARC-Target-URI")
	if Printable(url, "") == p.URL {
		url = p.URL
	} else {
		url, _ = targetOf(url)
	}
	at, _ := dateOf(header.get("WARC-Date"))
	digest := word(header.get("WARC-Payload-Digest"))
	return url == p.URL && at.Unix() == p.Time.Unix() && (digest == "" || p.Digest == "" || digest == p.Digest)
}
