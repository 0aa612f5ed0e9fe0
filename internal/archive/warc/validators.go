package warc

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
)

// maxValidatedBytes of a block are searched for its validators.
const maxValidatedBytes = 64 << 10

// Validators are how a server tells the versions of a page apart. Either may be empty.
type Validators struct{ tag, modified string }

// ValidatorsOf reads those of a response or a revisit. A revisit without a block has them in its header.
func ValidatorsOf(record io.Reader) (Validators, error) {
	member, err := gzip.NewReader(record)
	if err != nil {
		return Validators{}, fmt.Errorf("read record: %w", err)
	}
	text := bufio.NewReader(member)
	header, err := ReadFields(text)
	if err != nil {
		return Validators{}, fmt.Errorf("read record's header: %w", err)
	}
	head, err := ReadFields(bufio.NewReader(io.LimitReader(text, maxValidatedBytes)))
	if err != nil && err != io.EOF {
		return Validators{}, fmt.Errorf("read record: %w", err)
	}
	// Servers weaken a tag, or add to it, when they compress a page.
	tag := strings.Trim(strings.TrimPrefix(cmp.Or(head["etag"], header["warc-etag"]), "W/"), `"`)
	v := Validators{strings.TrimSuffix(strings.TrimSuffix(tag, "-gzip"), "-br"), cmp.Or(head["last-modified"], header["warc-last-modified"])}
	for _, layout := range []string{time.RFC1123, time.RFC850, time.ANSIC, time.RFC3339} {
		if at, err := time.Parse(layout, v.modified); err == nil {
			v.modified = at.UTC().String()
		}
	}
	return v, nil
}

// Match goes by the tags if both have one, as a server does (RFC 9110, 13.2.2), and else by the times. It also reports whether there are any such.
func (v Validators) Match(other Validators) (same, known bool) {
	if v.tag != "" && other.tag != "" {
		return v.tag == other.tag, true
	}
	known = v.modified != "" && other.modified != ""
	return known && v.modified == other.modified, known
}
