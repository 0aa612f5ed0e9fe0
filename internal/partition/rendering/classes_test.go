package rendering

import (
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestAMenuThatLoadsNothingDoesNotSpeakForOtherSections(t *testing.T) {
	var cs Queue
	menu := cs.classOf(&wire.RenderPage{Url: "http://a.test/about"})
	for path, same := range map[string]bool{
		"": true, "contact/": true, "imprint/index.html": true, "object.php?id=7": false, "#/a/b": true, "object/1": false, "2026/title/": false,
	} {
		if got := cs.classOf(&wire.RenderPage{Url: "http://a.test/" + path}) == menu; got != same {
			t.Errorf("/%s is of the menu's class: %v", path, got)
		}
	}
	if section("http://a.test/2025/a") != section("http://a.test/2026/b") {
		t.Error("each year is a section")
	}
}
