package catalog

// Each function here is an archive.Decoder, or returns one.

import (
	"golang.org/x/net/html/charset"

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
		return append(decodeTexts(response, limit), decodeEmbeds(url)(response, limit)...)
	}
}

// decodeWords gives the body in UTF-8. It leaves the bytes of the two encodings that are often named or guessed wrongly.
func decodeWords(response []byte, limit int) []string {
	_, header, body := fetch.ParseSaved(response, limit)
	if encoding, name, _ := charset.DetermineEncoding(body, header.Get("Content-Type")); name != "utf-8" && name != "windows-1252" {
		body, _ = encoding.NewDecoder().Bytes(body) // A decoder replaces what it cannot read.
	}
	return []string{string(body), header.Get("Location"), header.Get("Link")}
}

// decodeEmbeds finds what the response from a URL embeds, or redirects to.
func decodeEmbeds(url string) archive.Decoder { return decodeURLs(url, crawl.HopLink) }

// decodeLinks finds where it links or redirects to.
func decodeLinks(url string) archive.Decoder { return decodeURLs(url, crawl.HopEmbed) }

func decodeURLs(url string, except crawl.Hop) archive.Decoder {
	return func(response []byte, limit int) (urls []string) {
		status, header, body := fetch.ParseSaved(response, limit)
		if target, err := weburl.Resolve(url, header.Get("Location")); err == nil && status/100 == 3 {
			return []string{target}
		}
		doc := links.Document{URL: url, ContentType: header.Get("Content-Type"), Body: body, Unrendered: true, Proceed: func() bool { return limit > 0 }}
		new(links.Finder).Find(doc, func(url []byte, hop crawl.Hop) {
			if limit -= len(url); hop != except && limit > 0 && len(url) <= crawl.MaxURLBytes {
				urls = append(urls, string(url))
			}
		})
		return urls
	}
}
