package collection

import (
	"testing"

	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestComparingEditionsOutgrowsNone(t *testing.T) {
	if long.Only(t); !growth.Counting(t) {
		return
	}
	growth.Parser{
		Starts:    `|<script>|<title>|<a b="|<!--|["`,
		Fragments: "a| |\x01 |\"|\",\"|\\|\\u0041|%20|\xff|市|.|<|<a |<title>|&lt;|&amp;|<![CDATA[|http://|[", End: `"]`, Drawn: 100,
		Parse: func(text string, _ func() bool) {
			saysMore("<a href=/story/1></a>"+text, "<a href=/story/2></a>", func(string) string { return text })
		},
	}.Check(t)
}
