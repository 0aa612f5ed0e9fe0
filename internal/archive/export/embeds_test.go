package export

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAVersionKeepsItsBytesWhileItsRunComesToNeedMoreEmbeds(t *testing.T) {
	t.Parallel()
	s := storetest.New()
	base, f := newFixture(s, "base"), newFixture(s, "c")
	var needs []archive.Needs // after each embed
	var all archive.Needs
	for i := range 300 {
		url := fmt.Sprintf("http://h.test/%d.css", i)
		base.respond(url, "E", htmlHead, bytes.Repeat([]byte{'x'}, i))
		base.respond(url+"?unneeded", "E", htmlHead, nil)
		e, _, err := archive.NewIndex(s, 1<<20).Find(t.Context(), base.crawl().Source, url)
		check(err)
		all = all.With(&wire.Need{Crawl: base.id, Embeds: []int64{e.Offset, e.Length}})
		needs = append(needs, all)
	}
	base.seal(10_000, true)
	f.respond("http://h.test/", "", htmlHead, nil)
	with := func(needs archive.Needs, ended bool) Crawl {
		c := f.crawl()
		c.OnlyNew, c.Needs, c.Ended, c.Originals = true, needs, ended, func(string) archive.Source { return base.crawl().Source }
		return c
	}
	early := with(needs[9], false)
	wacz := latest(t, f.cramped(), early, FormatWACZ)
	f.respond("http://h.test/2", "L", htmlHead, nil)
	for _, ended := range []bool{false, true} {
		out := must(f.cramped().Open(t.Context(), with(all, ended), FormatWACZ, early.Version, nil))
		check(out.LayOut(nil))
		if again := must(io.ReadAll(out)); !bytes.Equal(again, wacz) {
			t.Errorf("a version of %d bytes has come to have %d", len(wacz), len(again))
		}
		out.Close()
	}
	if index := string(latest(t, f.cramped(), with(all, true), FormatCDXJ)); strings.Count(index, `.css"`) != len(needs) {
		t.Errorf("the index has %d of %d embeds", strings.Count(index, `.css"`), len(needs))
	}
}
