package export

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// A WACZ's index is sorted by pywb's keys, but ReplayWeb.page computes other ones, and loads only
// the block in which its own key would lie. A stray is a line that lies in another block than that.
// Strays are listed once more in a plain index, which that viewer loads whole.

// measureStrays returns that index, or nothing if there is no stray.
func measureStrays(j job) ([]member, error) {
	strays, err := measureMember(j, "indexes/extra.cdxj", nil, listing{from: index.ByURL, render: renderStrays}.chunks)
	if err != nil || strays.size == 0 {
		return nil, err
	}
	return []member{strays}, nil
}

// renderStrays takes the rows of one block.
func renderStrays(j job, c *chunk, rows []index.Row) {
	renderCDXJ(j, c, rows)
	block := string(bytes.TrimSuffix(c.data, []byte("\n")))
	c.data = c.data[:0]
	if block == "" {
		return
	}
	first, _, _ := strings.Cut(block, " ")
	last, _, _ := strings.Cut(block[strings.LastIndexByte(block, '\n')+1:], " ")
	for line := range strings.SplitSeq(block, "\n") {
		if key := index.ViewerKey(urlOfLine(line)); key < first || key > last {
			c.data = append(append(c.data, line...), '\n')
		}
	}
}

// urlOfLine reads back what appendCDXJ has quoted, and so cannot fail.
func urlOfLine(line string) string {
	_, rest, _ := strings.Cut(line, ` {"url": `)
	quoted, _ := strconv.QuotedPrefix(rest)
	url, _ := strconv.Unquote(quoted)
	return url
}
