package film

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/growth"
)

func TestATagsAttributesAreBoundedBeforeTheyAreMade(t *testing.T) {
	body := "<MPD" + strings.Repeat(" a", 2<<20) + "></MPD>"
	var summary Summary
	if bytes := growth.Allocated(func() { _, summary = list(body, "") }); bytes > 64<<20 {
		t.Errorf("it took %d MiB: %+v", bytes>>20, summary)
	}
}

func TestIdentifiersThatComeToNothingCountAsWork(t *testing.T) {
	const identifiers = 400
	template := `<SegmentTemplate duration="1" media="` + strings.Repeat("$$", identifiers/2) + strings.Repeat("$RepresentationID$", identifiers/2) + `"/><Representation/>`
	if files, summary := list(oneSet(`mediaPresentationDuration="PT12000S"`, template), ""); !summary.CutShort || len(files)*identifiers > 5*maxSteps {
		t.Errorf("it made %d URLs: %+v", len(files), summary)
	}
}

func TestAManifestOfCommentsCanBeCancelled(t *testing.T) {
	calls := 0
	body := "<MPD>" + strings.Repeat("<!---->", 1000) + "</MPD>"
	if !List(Manifest{URL: folder, Body: []byte(body), Proceed: func(int) bool { calls++; return calls < 100 }}).CutShort {
		t.Error("it was read to its end")
	}
}
