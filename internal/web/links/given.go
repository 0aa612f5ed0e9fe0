package links

// Pages of one template have the same scripts, but may give those different things: {"comments": 0} or {"comments": 3},
// show("text") or show("film"). This file notes what a page gives, so that a page which differs there is rendered.

import (
	"bytes"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Of one page, so many scripts and tags are read, so many bytes of them, and so many different things are noted.
const maxGivers, maxGivenBytes, maxGiven = 256, 64 << 10, 192

// maxWordBytes is the length of the longest string that may be a choice among a few.
const maxWordBytes = 16

// A giver is a script or a block of JSON, which has no name, or else a value that scripts can read under a name.
type giver struct {
	name, text span
	isExact    bool // The text is a script's address, of which each character may matter.
	isFrame    bool // The text is a frame's address.
}

func (s *htmlScanner) give(g giver) {
	if len(s.givers) < maxGivers && g.text.present() {
		s.givers = append(s.givers, g)
	}
}

// The kinds of values, apart from words. Most numbers and texts differ on each page, and do not say what the page loads.
const (
	kindNothing = iota // such as "" and []
	kindZero
	kindNumber
	kindText
	kindList
)

// kindOf returns the kind of a value, or the hash of a single word.
func kindOf(value []byte) uint16 {
	switch {
	case len(value) == 0:
		return kindNothing
	case len(value) == 1 && value[0] == '0':
		return kindZero
	case len(value) > maxWordBytes:
		return kindText
	case !slices.ContainsFunc(value, func(c byte) bool { return !isDigit(c) && c != '.' }):
		return kindNumber
	case slices.ContainsFunc(value, func(c byte) bool { return !isLetter(c) && c != '_' && c != '-' }):
		return kindText
	}
	return hashWord(value)
}

// A surplus has what a page gives beyond the bounds, as a few digests. A page that differs there then differs in one of those.
type surplus struct {
	digests [32]uint16 // by the hashes of names
	has     hashSet
}

func (s *surplus) add(name, value uint16) {
	if hash := uint16((uint32(name)<<16 | uint32(value)) * 0x9e3779b1 >> 16); s.has.add(hash) {
		s.digests[int(name)%len(s.digests)] += hash
	}
}

func (s *surplus) appendTo(names crawl.Names) crawl.Names {
	for i, digest := range s.digests {
		if digest != 0 {
			names = names.WithGiven(uint16(i), digest)
		}
	}
	return names
}

// withGiven appends what the page gives its scripts. What finds no room goes to the surplus.
func (s *htmlScanner) withGiven(names crawl.Names, rest *surplus) crawl.Names {
	seen := make([]uint32, 0, maxGiven)
	note := func(name, value uint16) {
		if pair := uint32(name)<<16 | uint32(value); len(seen) == maxGiven {
			rest.add(name, value)
		} else if !slices.Contains(seen, pair) {
			names, seen = names.WithGiven(name, value), append(seen, pair)
		}
	}
	room := maxGivenBytes
	take := func(g giver) {
		text := g.text.in(s.text)
		switch path, _, _ := bytes.Cut(text[:min(len(text), crawl.MaxURLBytes)], []byte("?")); {
		case g.isFrame:
			host, folder := sectionOf(path)
			note(hashWord(host), hashWord(folder))
		case g.isExact, g.name.present() && namesScript(path):
			note(hashWord(path), shortHash(hashOf(text)))
		case g.name.present():
			note(hashWord(g.name.in(s.text)), kindOf(text))
		default:
			text = text[:min(len(text), room/2)] // A long script leaves room for the others.
			room -= len(text)
			literals(text, note)
		}
	}
	for _, all := range s.custom {
		s.eachAttribute(all, take)
	}
	for _, g := range s.givers {
		take(g)
	}
	for _, d := range s.data {
		if namesScript(d.value.in(s.text)) {
			take(giver{text: d.value, isExact: true})
		}
	}
	return names
}

func namesScript(path []byte) bool {
	return bytes.HasSuffix(path, []byte(".js")) || bytes.HasSuffix(path, []byte(".mjs"))
}

// eachAttribute takes the span of a closed tag's attributes. It passes over class and id, which are among the page's names.
func (s *htmlScanner) eachAttribute(all span, take func(giver)) {
	for at, count := int(all.start), 0; at < int(all.end)-1 && count < maxData; {
		if s.text[at] == '/' || isSpace(s.text[at]) {
			at++
			continue
		}
		name, value, next := s.attribute(at)
		if !equalFold(name, "class") && !equalFold(name, "id") {
			take(giver{name: span{int32(at), int32(at + len(name))}, text: value})
		}
		at, count = next, count+1
	}
}

// sectionOf returns the host of a frame's address, if it has one, and its first folder. A chart and a film differ in those.
func sectionOf(path []byte) (host, folder []byte) {
	if _, rest, hasHost := bytes.Cut(path, []byte("//")); hasHost {
		host, path, _ = bytes.Cut(rest, []byte("/"))
	}
	folder, _, _ = bytes.Cut(bytes.TrimLeft(path, "./"), []byte("/"))
	return host, folder
}

func hashOf(text []byte) (hash uint64) {
	for _, c := range text {
		hash = (hash ^ uint64(c)) * fnvPrime
	}
	return hash
}

// literals reports the kind of each value in a script or in JSON, under the name or key that stands before the value.
// It does not parse the script. A mistake is the same on each page of a template, and so does no harm.
func literals(text []byte, note func(name, value uint16)) {
	var name, place uint16
	give := func(value []byte) { // A call's first arguments are told apart, but not all the items of a list.
		note(name+place, kindOf(value))
		place = min(place+1, 3)
	}
	for at := 0; at < len(text); {
		start, c := at, text[at]
		switch at++; {
		case c == '"' || c == '\'':
			at = endOfString(text, at, c)
			value := text[start+1 : at]
			if at = min(at+1, len(text)); nextMark(text, at) == ':' {
				name, place = hashWord(value), 0
			} else {
				give(value)
			}
		case isDigit(c) || isLetter(c) || c == '_' || c == '$':
			for at < len(text) && (isDigit(text[at]) || isLetter(text[at]) || text[at] == '_' || text[at] == '.' && isDigit(c)) {
				at++
			}
			if word := text[start:at]; isDigit(c) || string(word) == "true" || string(word) == "false" || string(word) == "null" {
				give(word)
			} else {
				name, place = hashWord(word), 0
			}
		case c == '[' || c == '{':
			if next := nextMark(text, at); next == ']' || next == '}' {
				note(name, kindNothing)
			} else {
				note(name, kindList)
			}
		}
	}
}

// endOfString returns where the closing quote lies, or the end of the text.
func endOfString(text []byte, at int, quote byte) int {
	for ; at < len(text) && text[at] != quote; at++ {
		if text[at] == '\\' {
			at++
		}
	}
	return min(at, len(text))
}

// nextMark returns the next character that is no space, or zero.
func nextMark(text []byte, at int) byte {
	for ; at < len(text); at++ {
		if !isSpace(text[at]) {
			return text[at]
		}
	}
	return 0
}
