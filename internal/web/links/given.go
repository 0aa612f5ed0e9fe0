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

// withGiven appends what the page gives its scripts.
func (s *htmlScanner) withGiven(names crawl.Names) crawl.Names {
	seen := make([]uint32, 0, maxGiven)
	note := func(name, value uint16) (hasRoom bool) {
		if pair := uint32(name)<<16 | uint32(value); !slices.Contains(seen, pair) && len(seen) < maxGiven {
			names, seen = names.WithGiven(name, value), append(seen, pair)
		}
		return len(seen) < maxGiven
	}
	room := maxGivenBytes
	for _, g := range s.givers {
		switch text := g.text.in(s.text); {
		case len(seen) == maxGiven:
			return names
		case g.isExact:
			path, _, _ := bytes.Cut(text, []byte("?"))
			note(hashWord(path), shortHash(hashOf(text)))
		case g.name.present():
			note(hashWord(g.name.in(s.text)), kindOf(text))
		default:
			text = text[:min(len(text), room/2)] // A long script leaves room for the others.
			room -= len(text)
			literals(text, note)
		}
	}
	return names
}

func hashOf(text []byte) (hash uint64) {
	for _, c := range text {
		hash = (hash ^ uint64(c)) * fnvPrime
	}
	return hash
}

// literals reports the kind of each value in a script or in JSON, under the name or key that stands before the value.
// It does not parse the script. A mistake is the same on each page of a template, and so does no harm.
// It ends once note has no more room.
func literals(text []byte, note func(name, value uint16) (hasRoom bool)) {
	var name, place uint16
	hasRoom := true
	give := func(value []byte) { // A call's first arguments are told apart, but not all the items of a list.
		hasRoom = note(name+place, kindOf(value))
		place = min(place+1, 3)
	}
	for at := 0; at < len(text) && hasRoom; {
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
				hasRoom = note(name, kindNothing)
			} else {
				hasRoom = note(name, kindList)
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
