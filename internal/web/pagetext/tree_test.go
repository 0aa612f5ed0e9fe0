package pagetext

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestATreeGrowsNoFasterThanItsPage(t *testing.T) {
	for _, name := range strings.Fields("a B big code em font i nobr s small strike strong tt u") {
		page := "<p>"
		for i := range 200 {
			page += fmt.Sprintf("<%s\fid=%d>", name, i)
		}
		root, err := treeOf([]byte(page+strings.Repeat("<p>x", 200)), time.Now().Add(time.Hour))
		if err != nil {
			t.Fatal(err)
		} else if nodes := len(slices.Collect(root.Descendants())); nodes > 610 {
			t.Errorf("400 tags with %s make %d nodes", name, nodes)
		}
	}
	if _, err := treeOf([]byte(strings.Repeat("<br>", mostTags+1)), time.Now().Add(time.Hour)); !errors.Is(err, errTooCostly) {
		t.Errorf("too many tags give %v", err)
	}
	if _, err := treeOf([]byte("<p>"), time.Now().Add(-time.Second)); !errors.Is(err, errTooCostly) {
		t.Errorf("a parser whose time is up gives %v", err)
	}
}

func TestFormattingElementsCanBeSelected(t *testing.T) {
	part, _ := ParsePart("a.story b, xmp")
	if got, _ := part.textIn([]byte("<b>no</b><A class=story>no<b/>ye<i>s</i></b >no</a><b>no</b><xmp><b>")); got != "yes\n<b>" {
		t.Errorf("%q", got)
	}
}
