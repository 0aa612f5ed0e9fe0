package archive

// Format 8 closed the holes between the embeds that a crawl needs, so its needs can cover some that no page of it shows.
// Which ones is not recorded, but the crawl's texts name those that it does need.

import (
	"context"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxNamingBytes of each text are searched.
const maxNamingBytes = 8 << 20

// A Decoder returns the body of a saved response, and then the target of a redirect.
type Decoder func(response []byte, limit int) (texts []string)

// Narrow returns, as in a wire.Need, those of a source's embeds whose file names occur in a crawl's texts, or in the texts that it
// needs. It returns none if those are too few runs to have been widened, since a script may have made up the names of the others.
func (x *Index) Narrow(ctx context.Context, needer Manifest, source string, sources func(crawl string) Source, decodeAt func(url string) Decoder) ([]int64, error) {
	needs := Needs(needer.Head.GetPosition().GetNeeds())
	i, found := needs.search(source)
	if !found || !MayBeWidened(needs[i]) {
		return nil, nil
	}
	type embed struct {
		run
		names [2][]string
	}
	var embeds []embed
	seen := map[string]bool{} // has the words of their names
	err := x.eachNeeded(ctx, sources(source), needs[i], func(e *index.Entry) error {
		names := fileNames(strings.Clone(e.URL))
		for _, word := range slices.Concat(names[:]...) {
			seen[word] = false
		}
		embeds = append(embeds, embed{run{e.Offset, e.End()}, names})
		return nil
	})
	if err != nil || len(embeds) <= needs.mostRuns() {
		return nil, err
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := x.Records(ctx, sources)
	for _, need := range append([]*wire.Need{{Crawl: needer.Crawl}}, needs...) {
		if len(need.Embeds) == 0 && need.Crawl != needer.Crawl {
			continue
		}
		err := x.eachNeeded(ctx, sources(need.Crawl), need, func(e *index.Entry) error {
			texts, err := records.Texts(need.Crawl, e, decodeAt(e.URL))
			for _, text := range texts {
				for word := range strings.FieldsFuncSeq(text, partsNames) {
					if was, wanted := seen[word]; wanted && !was {
						seen[strings.Clone(word)] = true
					}
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}

	var named Runs
	occurs := func(name []string) bool {
		return !slices.ContainsFunc(name, func(word string) bool { return !seen[word] })
	}
	for _, e := range embeds {
		if slices.ContainsFunc(e.names[:], occurs) {
			named.runs = append(named.runs, e.run)
		}
	}
	if exact := named.encode(len(named.runs)); len(named.runs) > needs.mostRuns() {
		return exact, nil
	}
	return nil, nil
}

// eachNeeded calls see with the embeds of a need, or with all entries if it has none.
func (x *Index) eachNeeded(ctx context.Context, source Source, need *wire.Need, see func(*index.Entry) error) error {
	v, err := x.Latest(ctx, source)
	if err != nil {
		return err
	}
	for row, err := range index.Each(v.Rows(ctx, index.ByOffset)) {
		if e := index.Decode(row.Value); err == nil && e.Failure == "" && (len(need.Embeds) == 0 || e.IsEmbed() && Covers(need.Embeds, &e)) {
			err = see(&e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Texts returns what a Decoder finds in the start of a response, or nothing if that is neither text nor a redirect.
func (r *Records) Texts(crawl string, e *index.Entry, decode Decoder) ([]string, error) {
	if !MayNameURLs(e) {
		return nil, nil
	}
	return r.textsAt(e.Payload(crawl), decode)
}

// MayNameURLs reports whether an entry is of a redirect, or of some kind of text.
func MayNameURLs(e *index.Entry) bool {
	kind := strings.ToLower(e.MIME)
	return e.Status/100 == 3 || slices.ContainsFunc([]string{"text/", "xml", "json", "script", "mpegurl"}, func(part string) bool { return strings.Contains(kind, part) })
}

func (r *Records) textsAt(place index.Place, decode Decoder) ([]string, error) {
	block, err := warc.Block(r.Reader(place, maxNamingBytes))
	if err != nil {
		return nil, err
	}
	response, err := io.ReadAll(io.LimitReader(block, maxNamingBytes))
	return decode(response, maxNamingBytes), err
}

// fileNames returns the words of a URL's last segment and query, with its escapes and without.
func fileNames(address string) [2][]string {
	file, query, _ := strings.Cut(address, "?")
	name := path.Base(file) + "?" + query
	plain, err := url.PathUnescape(name)
	if err != nil {
		plain = name
	}
	return [2][]string{strings.FieldsFunc(name, partsNames), strings.FieldsFunc(plain, partsNames)}
}

func partsNames(r rune) bool {
	return !('a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '.' || r == '_' || r == '-')
}
