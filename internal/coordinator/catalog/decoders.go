package catalog

// Each function here is an archive.Decoder, or returns one.

import (
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
)

func decodeTexts(response []byte, limit int) []string {
	_, header, body := fetch.ParseSaved(response, limit)
	return []string{string(body), header.Get("Location"), header.Get("Link")}
}

// decodeNames adds the embeds that are not written out, such as a film's segments.
func decodeNames(url string) archive.Decoder {
	return func(response []byte, limit int) []string {
		return append(decodeTexts(response, limit), DecodeEmbeds(url)(response, limit)...)
	}
}

// DecodeEmbeds finds what the response from a URL embeds, or redirects to.
func DecodeEmbeds(url string) archive.Decoder {
	return func(response []byte, limit int) (urls []string) {
		status, header, body := fetch.ParseSaved(response, limit)
		if target, err := weburl.Resolve(url, header.Get("Location")); err == nil && status/100 == 3 {
			return []string{target}
		}
		doc := links.Document{URL: url, ContentType: header.Get("Content-Type"), Body: body, Unrendered: true, Proceed: func() bool { return limit > 0 }}
		new(links.Finder).Find(doc, func(url []byte, hop crawl.Hop) {
			if limit -= len(url); hop != crawl.HopLink && limit > 0 && len(url) <= crawl.MaxURLBytes {
				urls = append(urls, string(url))
			}
		})
		return urls
	}
}
