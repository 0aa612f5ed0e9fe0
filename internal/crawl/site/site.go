// Package site has the sites of a collection: what a curator says of each, when each is crawled (every.go),
// and the table in which they come and go (table.go, columns.go). Package ledger/rules stores them, and makes their crawls.
package site

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/wire"
)

// MaxSites is for each collection.
const MaxSites = 50_000

// These keep a site within one row of a table, and the table's columns few.
const maxValues, maxPatternBytes = 50, 8 << 10

// A Site is a seed with its description, its settings and its frequency.
type Site struct {
	URL      string // as crawl.SpellSeed spells it
	Metadata crawl.Metadata
	Settings
	Every  string // as ParseEvery returns it
	Listed bool   // on the collection's public pages
	Paused bool
}

// Settings are those of a crawl that a site can have.
type Settings struct {
	Scope      crawl.ScopeRules `json:"scope"`
	Limits     crawl.Limits     `json:"limits"`
	Politeness crawl.Politeness `json:"politeness"`
}

// New returns a site with the defaults.
func New(url string) Site {
	spec := crawl.DefaultSpec()
	spec.Politeness.EmbedDelayMS = new(int64(crawl.DefaultEmbedDelayMS))
	return Site{URL: url, Metadata: crawl.Metadata{}, Settings: SettingsOf(spec), Every: Never, Listed: true}
}

// SettingsOf returns a spec's.
func SettingsOf(spec crawl.Spec) Settings { return Settings{spec.Scope, spec.Limits, spec.Politeness} }

// Of decodes a record.
func Of(record *wire.SiteRecord) (s Site, err error) {
	s = New(record.Url)
	s.Every, s.Listed, s.Paused = record.Every, !record.Unlisted, record.Paused
	if len(record.Metadata) > 0 {
		err = json.Unmarshal(record.Metadata, &s.Metadata)
	}
	if len(record.Settings) > 0 {
		err = errors.Join(err, json.Unmarshal(record.Settings, &s.Settings))
	}
	return s, err
}

// Record encodes a site that has passed Tidy, for the collection with an id. Equal sites have equal records.
func (s Site) Record(collection string) *wire.SiteRecord {
	record := &wire.SiteRecord{Collection: collection, Url: s.URL, Every: s.Every, Unlisted: !s.Listed, Paused: s.Paused}
	if len(s.Metadata) > 0 {
		record.Metadata = encode(s.Metadata)
	}
	if own := differences(reflect.ValueOf(s.Settings), reflect.ValueOf(New("").Settings)); len(own) > 0 {
		record.Settings = encode(own)
	}
	return record
}

// encode writes texts as they are, so that words can be found in them.
func encode(values map[string]any) []byte {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(values) // It has only texts and numbers.
	return []byte(strings.TrimSpace(text.String()))
}

// differences returns the fields of a struct that differ from the usual ones, by their names in JSON.
func differences(own, usual reflect.Value) map[string]any {
	found := map[string]any{}
	for i := range own.NumField() {
		field := own.Field(i)
		if reflect.DeepEqual(field.Interface(), usual.Field(i).Interface()) {
			continue
		}
		name, _, _ := strings.Cut(own.Type().Field(i).Tag.Get("json"), ",")
		if found[name] = field.Interface(); field.Kind() == reflect.Struct {
			found[name] = differences(field, usual.Field(i))
		}
	}
	return found
}

// Spec returns the crawl of a site, which is in no collection yet.
func (s Site) Spec() crawl.Spec {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.Scope, spec.Limits, spec.Politeness = []string{s.URL}, s.Scope, s.Limits, s.Politeness
	if spec.Name = fmt.Sprintf("%.200s", s.Title()); len(s.Metadata) > 0 {
		spec.Metadata = s.Metadata
	}
	return spec
}

// Title is the site's first, or else its URL.
func (s Site) Title() string {
	titles, _ := s.Metadata.Texts("title")
	return cmp.Or(append(titles, s.URL)...)
}

// SharesRuns reports whether one crawl can fetch this site and others with equal settings. A limit would count for all of them together,
// and patterns are mostly one site's own.
func (s Site) SharesRuns() bool {
	return s.Scope.Kind == crawl.ScopePage && len(s.Scope.Include)+len(s.Scope.Exclude) == 0 && reflect.DeepEqual(s.Limits, New("").Limits)
}

// Order sorts sites by their URLs without scheme and www. No two URLs have the same.
func Order(url string) string {
	rest := strings.TrimPrefix(strings.TrimPrefix(url, "https://"), "http://")
	rest = strings.TrimPrefix(rest, "www.")
	return rest + " " + url[:len(url)-len(rest)]
}

// A FieldError says what is wrong with a site. Field is named as in the API.
type FieldError struct {
	Field string
	Err   error
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Err.Error() }

// Tidy checks a site apart from the syntax of its patterns, and brings it into the one form in which a table gives it back.
func (s *Site) Tidy() (err error) {
	if s.URL, err = crawl.SpellSeed(s.URL); err != nil {
		return &FieldError{"url", err}
	} else if crawl.HasPassword(s.URL) {
		return &FieldError{"url", errors.New("it has a password, which everyone who lists the sites would see; use a schedule for this site")}
	} else if again, _, err := seedfile.SeedIn(seedfile.Trim(s.URL)); err != nil || again != s.URL { // No table could have it, not even an export.
		return &FieldError{"url", cmp.Or(err, errors.New("it has a space or an invisible mark after its #; take that out, or write it with %"))}
	}
	if s.Every, err = ParseEvery(s.Every); err != nil {
		return &FieldError{"every", err}
	}
	if s.Metadata, err = tidyMetadata(s.Metadata); err != nil {
		return &FieldError{"metadata", err}
	}
	patterns := slices.Concat(s.Scope.Include, s.Scope.Exclude)
	if len(strings.Join(patterns, "\n")) > maxPatternBytes {
		return &FieldError{"scope", fmt.Errorf("a site's patterns may have %d KiB together", maxPatternBytes>>10)}
	}
	for _, pattern := range patterns {
		if pattern != seedfile.Trim(pattern) || strings.ContainsAny(pattern, "\r\n\x00") {
			return &FieldError{"scope", fmt.Errorf("the pattern %.100q has a line break, or a space at one end, which no URL has", pattern)}
		}
	}
	return nil
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\x00", "")

func tidyMetadata(given crawl.Metadata) (crawl.Metadata, error) {
	if err := given.Check(); err != nil {
		return nil, err
	}
	tidy := crawl.Metadata{}
	for element := range given {
		texts, _ := given.Texts(element)
		var kept []string
		for _, text := range texts {
			if !utf8.ValidString(text) {
				return nil, errNotUTF8
			} else if text = seedfile.Trim(lineEnds.Replace(text)); text != "" {
				kept = append(kept, text)
			}
		}
		switch {
		case len(kept) > maxValues:
			return nil, fmt.Errorf("a site may have %d texts for %s", maxValues, element)
		case len(kept) > 1:
			tidy[element] = kept
		case len(kept) == 1:
			tidy[element] = kept[0]
		}
	}
	return tidy, nil
}

var errNotUTF8 = errors.New("it is not text in UTF-8; in the spreadsheet, save the table as CSV UTF-8")

// elementNames finds the names in metadata as JSON. A quote within a text has a backslash before it.
var elementNames = regexp.MustCompile(`[{,]"[a-z]+":`)

// Words are what a user looks for among sites.
type Words [][]byte

// asEncoded spells a word as a record's metadata has it.
var asEncoded = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// WordsOf takes any letter case.
func WordsOf(text string) Words {
	return bytes.Fields([]byte(asEncoded.Replace(strings.ToLower(text))))
}

// AreIn reports whether each is in a record's URL, or in the texts of its metadata.
func (words Words) AreIn(record *wire.SiteRecord) bool {
	areIn := func(metadata []byte) bool {
		text := bytes.ToLower(slices.Concat(metadata, []byte(record.Url)))
		return !slices.ContainsFunc(words, func(word []byte) bool { return !bytes.Contains(text, word) })
	}
	// Taking the names out costs most, and few records get that far.
	return len(words) == 0 || areIn(record.Metadata) && areIn(elementNames.ReplaceAllLiteral(record.Metadata, []byte(" ")))
}
