package crawl

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// A Request is the unit of a frontier. Nearly all are a GET of a URL, and have no details.
type Request struct {
	URL     string // normalised
	Details Details
}

// Key is what tells requests apart: the URL, the method and the digest of the body. A crawl makes one
// request for each key. That of a plain GET is its URL, and every other begins with the URL and a space.
func (r Request) Key() string {
	if r.Details.isPlain() {
		return r.URL
	}
	return string(r.Details.appendIdentity([]byte(r.URL)))
}

// A Detail names one of the optional fields of a request. The numbers are stored, so none may change.
// A new field needs only a new constant: frontiers, links and tasks carry whatever is set.
type Detail byte

// The optional fields of a request. Earlier formats have also stored 41, 54, 57, 58 and 73 to 78, which nothing reads now.
const (
	Method        Detail = 1  // absent for a GET
	Body          Detail = 2  // only with a Method
	ScriptHeaders Detail = 3  // that a script set, as lines of "Name: value"
	Routes        Detail = 4  // that seeds name in the document, such as #/a, with spaces between them
	Charset       Detail = 5  // of the document that led here, in which a style sheet that names none is read
	Chain         Detail = 16 // of the redirects that led here, as a wire.Chain
	Trail         Detail = 6  // how much was new on the pages that led here: see package novelty
	SchemeGuessed Detail = 7  // set in a seed that was a bare name
	WasCheck      Detail = 8  // the URL has left the frontier unsaved, as a check of cookies. It needs another key to return as a page
	SavedBody     Detail = 10 // in place of the Body of a POST that is only read again: its digest, a space, and what an index keeps of it
	PutOff        Detail = 20 // how often the request has left the frontier unsaved, to come back later. Each time it has another key
	Spared        Detail = 21 // likewise, if it is counted anew: an embed whose link was dropped, or a seed that was added again
	InnerCookies  Detail = 22 // whether there are cookies of other pages than the seed, and whether they are sent
	OpenToAll     Detail = 72 // its site lets the script read only what a stranger gets, so it goes without the session's cookies. It has the user's status, or signin.NotOpen
	WayToIDs      Detail = 70 // the URLs to which its visitor has yet to walk, to get ids of its own
	OwnIDs        Detail = 71 // the ids that it has got there, or from its page: see cookies.Own
	TokensIDs     Detail = 80 // IDsHeld or IDsSent, and the ids of another page whose token a script sends with it
	MD5s          Detail = 79 // the hashes of those that an earlier answer has shown: see package novelty
	OldCookies    Detail = 59 // which of the old crawl's cookies a retry sends, after a first request has shown that
	WayOut        Detail = 55 // see waysout.go
	Trial         Detail = 23 // by which protocol it is to be made, since the other seems to be refused
	EndedAt       Detail = 24 // the sizes of earlier bodies that may have been cut short
	HeldHeaders   Detail = 25 // become the ScriptHeaders if the site gives no page without them
	Apart         Detail = 84 // its ScriptHeaders may get another answer than a visitor would. It has another key than a link to its URL
	Agrees        Detail = 86 // it lies BehindNotice, at the URL by which a visitor agrees. The cookies of its redirects are that consent
	SavedIn       Detail = 95 // the crawl from which a retry reads it, in place of asking for it. It has another key. See package retried
	SurveyFrom    Detail = 96 // it is no request, but stands for that crawl's pages from this offset on
	PartOf        Detail = 99 // the page of a frame's frame, as the sample of advertising names it
	Skipped       Detail = 98 // a segment of a film that was put off, after so many others of its track
)

// A Flag is a field of a request that is either set or absent. Flags and Details share their numbers, and none may change.
type Flag Detail

// The flags of a request.
const (
	Forbidden   Flag = 9  // robots.txt forbids the link, and it has another key. Only format 7 set this
	NoSignOn    Flag = 40 // it answered its user with what may be an account, and so is neither a sign-on service nor a file
	Repeated    Flag = 69 // it is only to show whether its redirect comes again, so its answer is not saved
	OpenSite    Flag = 68 // its host has served pages to visitors of their own, so a 404 is no sign that it needs its seed's ids
	Translation Flag = 43 // an hreflang has named it, in a crawl that is a single visitor
	NoAction    Flag = 56 // its URL is named like an action, but its label is that of a record
	Scout       Flag = 26 // it goes ahead of its host's other links: see package novelty
	Due         Flag = 65 // likewise, as a link to a file that has waited its turn once: see package frontier
	Stranger    Flag = 88 // an embed that is none of the crawl's own pages has redirected to it, within its host
	Followed    Flag = 97 // that crawl has followed all of its links that it wanted
)

// Details are the optional fields of a request. They are kept as they are stored and sent, each as its number, its
// length and its value, in rising order. So they can be compared, and the links of a page can share one copy.
type Details string

// Get returns a field, which is empty if it is absent.
func (d Details) Get(field Detail) string {
	_, value, _ := d.split(field)
	return value
}

// With returns the details with one field replaced. An empty value removes it.
func (d Details) With(field Detail, value string) Details {
	before, old, after := d.split(field)
	switch value {
	case old:
		return d
	case "":
		return before + after
	}
	head := binary.AppendUvarint([]byte{byte(field)}, uint64(len(value)))
	return before + Details(head) + Details(value) + after
}

// Has reports whether a flag is set.
func (d Details) Has(flag Flag) bool { return d.Get(Detail(flag)) != "" }

// WithFlag returns the details with a flag set.
func (d Details) WithFlag(flag Flag) Details { return d.With(Detail(flag), "1") }

// WithoutFlag returns the details with a flag removed.
func (d Details) WithoutFlag(flag Flag) Details { return d.With(Detail(flag), "") }

// WithJudgement returns the details with those that Scope.Admit has given a link.
func (d Details) WithJudgement(admitted Details) Details {
	for _, field := range []Detail{Listed, CalledFile, LinkedFile, Expires} {
		d = d.With(field, admitted.Get(field))
	}
	return d
}

// split returns a field's value, and the fields on either side of it. Malformed bytes end the details.
func (d Details) split(field Detail) (before Details, value string, after Details) {
	at := 0
	for at < len(d) && Detail(d[at]) <= field {
		rest := d[at+1:]
		length, n := binary.Uvarint([]byte(rest[:min(len(rest), binary.MaxVarintLen64)]))
		if n <= 0 || length > uint64(len(rest)-n) {
			return d[:at], "", ""
		}
		end := n + int(length)
		if Detail(d[at]) == field {
			return d[:at], string(rest[n:end]), rest[end:]
		}
		at += 1 + end
	}
	return d[:at], "", d[at:]
}

func (d Details) isPlain() bool {
	return d == "" || d.Get(Method) == "" && d.Get(WasCheck) == "" && !d.Has(Forbidden) && d.Get(PutOff) == "" && d.Get(Spared) == "" && d.Get(Apart) == "" && d.Get(SavedIn) == ""
}

// appendIdentity turns a URL into the key of a request that is not plain.
func (d Details) appendIdentity(url []byte) []byte {
	if crawl := d.Get(SavedIn); crawl != "" {
		url = append(url, " "+crawl+" "+d.Get(SurveyFrom)...)
	}
	if digest, _, saved := strings.Cut(d.Get(SavedBody), " "); saved {
		return append(url, " "+d.Get(Method)+" "+digest...)
	}
	digest := sha256.Sum256([]byte(d.Get(Body) + d.Get(PutOff) + d.Get(Spared) + d.Get(Apart)))
	return hex.AppendEncode(append(url, " "+d.Get(Method)+" "...), digest[:])
}
