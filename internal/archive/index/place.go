package index

import (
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
		return Place{f[0], number(f[1]), number(f[2]), time.UnixMilli(number(f[3])).UTC()}
	}
	return Place{crawl, e.Offset, e.Length, e.Time}
}
