package urlwords

// This file tells the record of an assembly's vote from a link that casts one. A poll's answer may say anything,
// so a link counts as a record only if its label or its URL speaks of an assembly's business.

import (
	"bytes"
	"regexp"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const maxLabelBytes = 256

var (
	namesAssembly = regexp.MustCompile(`roll.?call|congress|legislat|parl[ia]+ment|senat|hansard|plenary|scrutin|/(divisions?|minutes|records|bills?)[/.]`).Match
	namesPoll     = regexp.MustCompile(`poll|survey|contest|petition|\brat(e|ing)|[?&/=](up|down|yes|no|aye|nay)\b|token=|nonce=|csrf`).Match
	namesBusiness = regexp.MustCompile(`\bon (the )?(motion|passage|resolution|nomination|bill)\b|\bmotion (to|on|that)\b|\b(amendment|roll.?call|cloture|ordinance)\b|` +
		`\b(first|second|third) reading\b|\b(bill|motion|resolution|division|h\.? ?r\.?) (no\.? )?\d|\w (act|bill)( of)?( \d{4})?$`).Match
	asksForVote = regexp.MustCompile(`^[^\pL\d"“]|^(yes|no|aye|nay|i|for|against|support|oppose|agree|disagree|like|dislike|rate|sign|back)\b[^.]|^vote$|^\d+ votes?$|` +
		`\b(vote (for|against|up|down|yes|no|now|here|on this)|(to|your|my) vote|upvote|downvote|click|thumbs|stars?)\b`).Match
)

// MayNameVote is a quick test for the URLs whose labels LabelNamesRecord needs to see.
func MayNameVote(url []byte) bool {
	return bytes.IndexByte(url, 'v') >= 0 && bytes.Contains(url, []byte("vote")) ||
		bytes.IndexByte(url, 'V') >= 0 && (bytes.Contains(url, []byte("Vote")) || bytes.Contains(url, []byte("VOTE")))
}

// LabelNamesRecord reports whether a link with "vote" in its URL leads to the record of one.
func LabelNamesRecord(url, label []byte) bool {
	_, _, path := weburl.Split(url)
	_, query := cut(url, '?')
	target := bytes.ToLower(bytes.Join([][]byte{path, query}, []byte("?")))
	words := bytes.Fields(bytes.ToLower(label[:min(len(label), maxLabelBytes)]))
	label = bytes.Join(words, []byte(" "))
	if len(words) == 0 || namesPoll(target) || asksForVote(label) {
		return false
	}
	return namesBusiness(label) || namesAssembly(target) && (len(words) > 1 || isDigit(label[0]))
}
