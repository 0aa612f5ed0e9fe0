package links

import (
	"bytes"
	"net/url"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// reportViewedFile reports the site's own file that a link or a frame hands to another site's viewer,
// as in https://viewer.example/view?src=https%3A%2F%2Fexample.org%2Fminutes.docx. No other link may lead to that file.
func (f *Finder) reportViewedFile(viewer []byte) {
	_, query, _ := bytes.Cut(viewer, []byte("?"))
	if !bytes.Contains(query, []byte("=http")) {
		return
	}
	host := weburl.Host(f.doc.URL)
	if string(weburl.HostBytes(viewer)) == host {
		return
	}
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		_, value, _ := bytes.Cut(parameter, []byte("="))
		if !hasPrefixFold(value, "http") || !f.proceed(len(value)) {
			continue
		}
		text, _ := url.QueryUnescape(string(value)) // It is empty if the value is unsound.
		if file, err := weburl.Normalize(text); err == nil && weburl.Host(file) == host && urlwords.HasFileEnding([]byte(file)) {
			f.emit([]byte(file), crawl.HopLink)
		}
	}
}
