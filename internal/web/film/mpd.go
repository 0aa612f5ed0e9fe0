package film

// This file reads the parts of a DASH manifest that say where its files are.

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxParts bounds the memory of a parsed manifest, at about 50 bytes each.
const maxParts = 200_000

// The decoder makes all of a tag's attributes before any can be counted, at 48 bytes for two of the text.
// It also keeps those that declare namespaces while their element is open.
const maxTagBytes, attributesPerPart = 8 * maxRefBytes, 5

var errTooLarge = errors.New("the manifest is too large")

type mpd struct {
	XMLName xml.Name
	level
	Type      string  `xml:"type,attr"`
	Length    string  `xml:"mediaPresentationDuration,attr"`
	Available string  `xml:"availabilityStartTime,attr"`
	Published string  `xml:"publishTime,attr"`
	Buffer    string  `xml:"timeShiftBufferDepth,attr"`
	Periods   []level `xml:"Period"`
	Common    []level `xml:"InitializationSet"`
	Clocks    []struct {
		Scheme string `xml:"schemeIdUri,attr"`
		URLs   string `xml:"value,attr"`
	} `xml:"UTCTiming"`
}

// A level is a period, an adaptation set or a representation. Each inherits what it does not say.
type level struct {
	ID        string `xml:"id,attr"`
	Bandwidth number `xml:"bandwidth,attr"`
	Start     string `xml:"start,attr"`
	Duration  string `xml:"duration,attr"`
	Remote    string `xml:"href,attr"`
	Init      string `xml:"initialization,attr"` // of an InitializationSet
	Principal string `xml:"initializationPrincipal,attr"`

	Essential    []property `xml:"EssentialProperty"`
	Supplemental []property `xml:"SupplementalProperty"`

	Bases      []string    `xml:"BaseURL"`
	Whole      *addressing `xml:"SegmentBase"`
	List       *addressing `xml:"SegmentList"`
	Template   *addressing `xml:"SegmentTemplate"`
	Protection *struct{}   `xml:"ContentProtection"`

	Sets            []level `xml:"AdaptationSet"`
	Representations []level `xml:"Representation"`
}

// A property may name a font for subtitles (DVB-DASH), or give the files' URLs a query.
type property struct {
	Font     string     `xml:"url,attr"`
	Query    *queryInfo `xml:"UrlQueryInfo"`
	Extended *queryInfo `xml:"ExtUrlQueryInfo"`
}

// An addressing says how a representation is divided into files.
type addressing struct {
	Media     string `xml:"media,attr"`
	Index     string `xml:"index,attr"`
	Init      string `xml:"initialization,attr"`
	Switching string `xml:"bitstreamSwitching,attr"`
	Remote    string `xml:"href,attr"`

	Timescale number  `xml:"timescale,attr"`
	Duration  number  `xml:"duration,attr"`
	Offset    number  `xml:"presentationTimeOffset,attr"`
	First     *number `xml:"startNumber,attr"`
	Last      *number `xml:"endNumber,attr"`
	Timeline  []run   `xml:"SegmentTimeline>S"`

	InitFile   source `xml:"Initialization"`
	IndexFile  source `xml:"RepresentationIndex"`
	SwitchFile source `xml:"BitstreamSwitching"`
	Segments   []struct {
		Media string `xml:"media,attr"`
		Index string `xml:"index,attr"`
	} `xml:"SegmentURL"`
}

// A run is segments of one duration.
type run struct {
	Time     *number `xml:"t,attr"`
	Number   *number `xml:"n,attr"`
	Duration number  `xml:"d,attr"`
	Parts    number  `xml:"k,attr"` // files in each segment
	Repeats  number  `xml:"r,attr"` // negative means up to the next run, or the period's end
}

type source struct {
	URL   string `xml:"sourceURL,attr"`
	Range string `xml:"range,attr"`
}

// over returns a with what it inherits.
func (a *addressing) over(outer addressing) addressing {
	if a == nil {
		return outer
	}
	all := addressing{
		Media: cmp.Or(a.Media, outer.Media), Index: cmp.Or(a.Index, outer.Index), Init: cmp.Or(a.Init, outer.Init),
		Switching: cmp.Or(a.Switching, outer.Switching), Remote: cmp.Or(a.Remote, outer.Remote),
		Timescale: cmp.Or(a.Timescale, outer.Timescale), Duration: cmp.Or(a.Duration, outer.Duration), Offset: cmp.Or(a.Offset, outer.Offset),
		First: cmp.Or(a.First, outer.First), Last: cmp.Or(a.Last, outer.Last), Timeline: a.Timeline, Segments: a.Segments,
		InitFile: cmp.Or(a.InitFile, outer.InitFile), IndexFile: cmp.Or(a.IndexFile, outer.IndexFile), SwitchFile: cmp.Or(a.SwitchFile, outer.SwitchFile),
	}
	if all.Timeline == nil {
		all.Timeline = outer.Timeline
	}
	if all.Segments == nil {
		all.Segments = outer.Segments
	}
	return all
}

// A number is read as players read it: up to a point, and as zero if it is none.
type number int64

func (n *number) UnmarshalText(text []byte) error {
	whole, _, _ := strings.Cut(strings.TrimSpace(string(text)), ".")
	parsed, _ := strconv.ParseInt(whole, 10, 64)
	*n = number(parsed)
	return nil
}

var isoDuration = regexp.MustCompile(`^P(?:([\d.]+)Y)?(?:([\d.]+)M)?(?:([\d.]+)D)?T?(?:([\d.]+)H)?(?:([\d.]+)M)?(?:([\d.]+)S)?`)

// seconds reads a duration such as PT1H2.5S. What is none is zero.
func seconds(text string) (sum float64) {
	parts := isoDuration.FindStringSubmatch(strings.TrimSpace(text[:min(len(text), 100)]))
	for i := 1; i < len(parts); i++ {
		n, _ := strconv.ParseFloat(parts[i], 64)
		sum += n * []float64{365 * 86400, 30 * 86400, 86400, 3600, 60, 1}[i-1]
	}
	return sum
}

// date takes one without a zone for UTC. What is none is zero.
func date(text string) time.Time {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		t, _ = time.Parse(time.RFC3339, text+"Z")
	}
	return t
}

func (l *lister) parse(body []byte) (m mpd, _ error) {
	body = bytes.ToValidUTF8(body, []byte("?"))
	input := &rationedReader{Reader: bytes.NewReader(body)}
	d := xml.NewDecoder(input)
	d.Strict = false // Many leave the & in a URL as it is.
	d.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil }
	err := xml.NewTokenDecoder(&boundedTokens{lister: l, from: d, body: body, input: input}).Decode(&m)
	return m, err
}

// A rationedReader fails once it has given out so many bytes. An xml.Decoder reads only by ReadByte.
type rationedReader struct {
	*bytes.Reader
	left int
}

func (r *rationedReader) ReadByte() (byte, error) {
	if r.left < 0 {
		return 0, errTooLarge
	}
	r.left--
	return r.Reader.ReadByte()
}

// boundedTokens ends a manifest that would take too much time or memory.
type boundedTokens struct {
	lister *lister
	from   *xml.Decoder
	body   []byte
	input  *rationedReader // of the body
	parts  int
}

func (b *boundedTokens) Token() (xml.Token, error) {
	start := b.from.InputOffset()
	b.input.left = len(b.body)
	if rest := b.body[start:]; bytes.HasPrefix(rest, []byte("<")) && !bytes.HasPrefix(rest, []byte("<!")) {
		b.input.left = maxTagBytes
	}
	token, err := b.from.Token()
	if !b.lister.spend(0, int(b.from.InputOffset()-start)) {
		return nil, errTooLarge
	}
	if element, ok := token.(xml.StartElement); ok {
		if b.parts += 1 + len(element.Attr)/attributesPerPart; element.Name.Local != "S" && element.Name.Local != "SegmentURL" {
			b.parts += 5
		}
		if b.parts > maxParts || !b.lister.step(64*len(element.Attr)) {
			return nil, errTooLarge
		}
	}
	return token, err
}
