package catalog

// Each function here is an archive.Decoder, or returns one.

import (
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/web/embeds"
	"github.com/harborlight/fairshare/internal/web/fetch"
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
	return func(response []byte, limit int) []string { return embeds.Of(url, response, limit) }
}
