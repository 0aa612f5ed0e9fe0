package links

// This file reads the XML in which S3, and the stores that imitate it, list the files of a public bucket.

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"net/url"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// maxListingBytes has room for the 1,000 keys of one answer, at their greatest length.
const maxListingBytes = 2 << 20

func isBucketListing(text []byte) bool {
	return bytes.Contains(text[:min(len(text), 256)], []byte("<ListBucketResult"))
}

// findInBucketListing reports each file, each folder's listing and the next part of this listing, all as links.
func (f *Finder) findInBucketListing(text []byte) {
	var listing struct {
		Keys                              []string `xml:"Contents>Key"`
		Folders                           []string `xml:"CommonPrefixes>Prefix"`
		IsTruncated                       bool
		NextMarker, NextContinuationToken string
	}
	text = text[:min(len(text), maxListingBytes)]
	if !f.proceed(len(text)) || xml.Unmarshal(text, &listing) != nil {
		f.summary.CutShort = true
	}
	f.summary.IsList = true
	bucket, rawQuery, _ := strings.Cut(f.doc.URL, "?")
	listingWith := func(name, value string) {
		query, _ := url.ParseQuery(rawQuery) // It returns the sound parameters.
		query.Del("marker")
		query.Del("continuation-token")
		query.Set(name, value)
		f.proceed(len(rawQuery))
		f.report([]byte(bucket+"?"+query.Encode()), crawl.HopLink)
	}
	lastKey := ""
	for _, key := range listing.Keys {
		lastKey = key
		f.report([]byte(strings.TrimSuffix(bucket, "/")+(&url.URL{Path: "/" + key}).EscapedPath()), crawl.HopLink)
	}
	for _, folder := range listing.Folders {
		if f.stopped {
			return
		}
		listingWith("prefix", folder)
	}
	switch marker := cmp.Or(listing.NextMarker, lastKey); {
	case !listing.IsTruncated:
	case listing.NextContinuationToken != "":
		listingWith("continuation-token", listing.NextContinuationToken)
	case marker != "":
		listingWith("marker", marker)
	}
}
