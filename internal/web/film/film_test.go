package film

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const folder = "http://a.test/f/"

func list(body, variables string) (files []string, _ Summary) {
	summary := List(Manifest{
		URL: folder + "m?token=7", Body: []byte(body), Variables: variables, Fetched: time.Unix(1000, 0), Proceed: func(int) bool { return true },
		Found: func(url []byte) { files = append(files, strings.TrimPrefix(string(url), folder)) },
	})
	return files, summary
}

func oneSet(attributes, set string) string {
	return `<?xml version="1.0" encoding="ISO-8859-1"?><MPD xmlns="urn:mpeg:dash:schema:mpd:2011" ` + attributes + `><Period><AdaptationSet>` + set + `</AdaptationSet></Period></MPD>`
}

const (
	fiveSeconds = `mediaPresentationDuration="PT0H0M5.0S"`
	live        = `type="dynamic" availabilityStartTime="1970-01-01T00:00:00"`
)

var manifests = map[string]struct {
	body, want string
	summary    Summary
}{
	"numbers": {body: oneSet(fiveSeconds, `<SegmentTemplate timescale="10" duration="20" initialization="$RepresentationID$i" media="$RepresentationID$-$Bandwidth$-$Number%03d$$$"/>
		<Representation id="v" bandwidth="9"/><Representation id="a"><SegmentTemplate startNumber="0" endNumber="1"/></Representation>`),
		want: "vi v-9-001$ v-9-002$ v-9-003$ ai a-0-000$ a-0-001$"},
	"a timeline": {body: oneSet(fiveSeconds, `<Representation><SegmentTemplate timescale="10" presentationTimeOffset="100" media="$Time$-$Number$?a&b"><SegmentTimeline>
		<S t="100" d="5" r="1"/><S d="7" r="-1"/><S t="130" d="10" r="-1"/></SegmentTimeline></SegmentTemplate></Representation>`),
		want: "100-1?a&b 105-2?a&b 110-3?a&b 117-4?a&b 124-5?a&b 130-6?a&b 140-7?a&b"},
	"times beyond a float": {body: oneSet("", `<Representation><SegmentTemplate media="$Time$"><SegmentTimeline><S t="17000000000000001" d="2" r="1"/></SegmentTimeline></SegmentTemplate></Representation>`),
		want: "17000000000000001 17000000000000003"},
	"a list": {body: oneSet("", `<BaseURL>x/</BaseURL><BaseURL>mirror/</BaseURL><Representation><BaseURL> y/ </BaseURL><SegmentList><Initialization sourceURL="i"/><SegmentURL media="1" index="1x"/><SegmentURL media="2"/></SegmentList></Representation>`),
		want: "x/y/i x/y/1 x/y/1x x/y/2"},
	"ranges, and subtitles": {body: oneSet("", `<Representation><BaseURL>v.mp4</BaseURL><SegmentList><SegmentURL mediaRange="1-2"/><SegmentURL mediaRange="3-4"/></SegmentList></Representation>
		<Representation><BaseURL>a.mp4</BaseURL><SegmentBase indexRange="0-9"><RepresentationIndex sourceURL="a.sidx"/></SegmentBase></Representation><Representation><BaseURL>en.vtt</BaseURL></Representation>`),
		want: "v.mp4 a.sidx a.mp4 en.vtt"},
	"periods": {body: `<m:MPD xmlns:m="x" mediaPresentationDuration="PT1M"><m:Period duration="PT20S">` + periodOf("a") + `</m:Period><m:Period>` + periodOf("b") +
		`</m:Period><m:Period start="PT30S" xlink:href="more.xml">` + periodOf("c") + `</m:Period></m:MPD>`, want: "a1 a2 b1 more.xml c1 c2 c3"},
	"the manifest's query": {body: oneSet(fiveSeconds, `<EssentialProperty><up:UrlQueryInfo useMPDUrlQuery="true"/></EssentialProperty><ContentProtection/><Representation><SegmentTemplate media="one"/></Representation>`),
		want: "one?token=7", summary: Summary{Protected: true}},
	"queries of each level": {body: oneSet("", `<EssentialProperty><UrlQueryInfo queryTemplate="key=$query:token$&amp;$$$query:none$" useMPDUrlQuery="1"/></EssentialProperty>
		<Representation><SupplementalProperty><UrlQueryInfo queryTemplate="$querypart$" queryString="v=2"/></SupplementalProperty><SegmentTemplate media="a?b"/></Representation>
		<Representation><EssentialProperty><ExtUrlQueryInfo queryString="no" includeInRequests="xlink"/></EssentialProperty>
		<EssentialProperty><ExtUrlQueryInfo queryString="own" sameOriginOnly="true"/></EssentialProperty><SegmentTemplate initialization="i" media="//b.test/c"/></Representation>`),
		want: "a?b&key=7&$&v=2 i?key=7&$&own http://b.test/c?key=7&$"},
	"rarer files": {body: `<MPD><InitializationSet initialization="all"/><Period><AdaptationSet><SupplementalProperty dvb:url="font"/><Representation><SegmentTemplate media="$Number$.$SubNumber$">
		<BitstreamSwitching sourceURL="switch"/><SegmentTimeline><S d="1" r="1" k="2"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>`,
		want: "all font switch 1.1 1.2 2.1 2.2"},
	"live by the clock": {body: oneSet(live, `<Representation><SegmentTemplate duration="30" media="$Number$"/></Representation>`), want: "32 33", summary: Summary{Live: true}},
	"live by a timeline": {body: oneSet(live, `<Representation><SegmentTemplate media="$Time$"><SegmentTimeline><S d="30" r="9"/></SegmentTimeline></SegmentTemplate></Representation>`),
		want: "240 270", summary: Summary{Live: true}},
	"no length": {body: `<MPD><Period>` + periodOf("a") + `</Period></MPD>`, want: "a1", summary: Summary{CutShort: true}},
	"variants": {body: "\uFEFF#EXTM3U\r\n#EXT-X-DEFINE:QUERYPARAM=\"token\"\r\n#EXT-X-MEDIA:TYPE=AUDIO,NAME=\"a, URI=\",URI=\"a?{$token}\"\r\n#EXT-X-STREAM-INF:BANDWIDTH=1\r\nv\r\n# no",
		want: "a?7 v", summary: Summary{Variables: "token=7"}},
	"segments": {body: "#EXTM3U\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-DEFINE:IMPORT=\"at\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXT-X-MAP:URI=\"i\"\n#EXTINF:4,\n{$at}/1",
		want: "k i x/1"},
	"reports":   {body: "#EXTM3U\n#EXTINF:4,\n1\n#EXT-X-RENDITION-REPORT:URI=\"v?token=8\",LAST-MSN=1", want: "1", summary: Summary{Live: true}},
	"a licence": {body: "#EXTM3U\n#EXT-X-KEY:URI=\"skd://k\",KEYFORMAT=\"com.apple.streamingkeydelivery\"\n#EXTINF:4,\n1", want: "1", summary: Summary{Live: true, Protected: true}},
}

func periodOf(name string) string {
	return `<AdaptationSet><Representation><SegmentTemplate duration="10" media="` + name + `$Number$"/></Representation></AdaptationSet>`
}

func TestEveryKindOfAddressingGivesAllOfAFilmsFiles(t *testing.T) {
	for name, c := range manifests {
		files, summary := list(c.body, "at=x")
		if got := strings.Join(files, " "); got != c.want || summary != c.summary || !IsManifest([]byte(c.body)) {
			t.Errorf("%s: got %s, %+v; want %s, %+v", name, got, summary, c.want, c.summary)
		}
	}
}

func TestATimelineGivesBackTheTimesThatItWasMadeOf(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var want []string
		var runs string
		for at := 0; len(want) < 30; {
			duration, repeats, gap := 1+random.IntN(99), random.IntN(4), random.IntN(2)*random.IntN(99)
			if runs += fmt.Sprintf(`<S d="%d" r="%d"`, duration, repeats); gap > 0 {
				at += gap
				runs += fmt.Sprintf(` t="%d"`, at)
			}
			runs += "/>"
			for range repeats + 1 {
				want, at = append(want, fmt.Sprint(at)), at+duration
			}
		}
		if got, _ := list(oneSet("", `<SegmentTemplate media="$Time$"><SegmentTimeline>`+runs+`</SegmentTimeline></SegmentTemplate><Representation/>`), ""); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func TestAManifestWithoutEndIsCutShort(t *testing.T) {
	for _, body := range []string{
		`<MPD mediaPresentationDuration="P9999Y"><Period>` + periodOf("a") + `</Period></MPD>`,
		oneSet("", strings.Repeat("<Representation/>", maxParts/5)),
	} {
		if files, summary := list(body, ""); len(files) > maxSteps || !summary.CutShort {
			t.Errorf("%.60s: %d files, %+v", body, len(files), summary)
		}
	}
}

func FuzzList(f *testing.F) {
	for _, c := range manifests {
		f.Add(c.body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		steps := 0
		List(Manifest{URL: folder, Body: []byte(body), Fetched: time.Unix(1000, 0),
			Proceed: func(int) bool { steps++; return steps < 1000 },
			Found: func(url []byte) {
				if steps >= 1000 || !strings.HasPrefix(string(url), "http") {
					t.Fatalf("it found %q at step %d", url, steps)
				}
			}})
	})
}
