package public

// Some pages ask for a picture in the size of the reader's window, such as /w_1920/a.jpg, while the crawl saved /w_1280/a.jpg.
// The viewer then gets the same picture in the nearest size. This file tells which parts of a URL are a size.
//
// A URL is divided into its folders, its file's name and its parameters. Two URLs name one picture if those parts are
// the same once the sizes are taken out. A bare number, as in /1920/a.jpg, may as well name another picture.
// It is only tried as a size. In either case, samepicture.go then asks for evidence.

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A part is a folder, a file's name or a parameter of a picture's URL.
type part struct {
	text    string
	inQuery bool

	hasSize bool
	bare    string  // the text without its sizes
	head    string  // the text before its first size's number
	pixels  float64 // the sum of its widths and heights
	lengths []length
	density float64 // of the screen that it is meant for, or 0
}

const fraction = `(?:\.\d+)?`

var (
	// sizeWithin must be followed by no letter or digit. Its groups are a density, a quality, and pixels.
	sizeWithin = regexp.MustCompile(`(?i)(?:^|[^a-z\d])(?:` +
		`(dpr[-_=:]\d` + fraction + `|\d` + fraction + `x\b)|` + // dpr_2, @2x
		`(q_\d\d|quality[_=:]\d{2,3})|` + // It often goes with the size.
		`((?:w|h|width|height|fit|fill)(?:[-_]\d{3,4}|[=:]\d{2,4}(?:[,:x]\d{1,4})?)` + fraction + // w_800, w-800, width=80, fit:800:600
		`|\d{2,4}x\d{2,4}|\d{3,4}x0?|0x\d{3,4}|\d{3,4}(?:w|px)))`) // 800x600, 800x, 0x600, 800w, 800px
	sizeOfFolder    = regexp.MustCompile(`(?i)(?:^|[,-])([wh]_\d\d|[whx]\d{3,4})`) // In a file's name, h_12 or w123 may be anything.
	sizeAfterEquals = regexp.MustCompile(`(?i)[=-]([swh]\d{2,4})`)                 // as in photo=w800-h600-c
	sizeParameter   = regexp.MustCompile(`(?i)^(?:size|sz|resize|wid|hei|m[wh]|(?:max|im|img)[-_]?(?:w|h|width|height))=\d{2,4}` + fraction + `(?:[,x]\d{1,4})?$`)
	quality         = regexp.MustCompile(`^q=\d\d$`)
	namesSize       = regexp.MustCompile(`(?i)^(?:w|h|width|height|max|resize|size)$`) // the folder before a number

	// An image server of IIIF has /REGION/SIZE/ROTATION/QUALITY.FORMAT.
	iiifEnd  = regexp.MustCompile(`(?i)^!?\d+/(?:default|color|gray|native)\.\w+$`)
	iiifSize = regexp.MustCompile(`^[!^]*(?:\d+,\d*|,\d+)$`)

	digits = regexp.MustCompile(`\d+`)
	number = regexp.MustCompile(`\d+` + fraction)
)

// A picture is the parts of a key, or of what index.PageOf returns.
type picture struct {
	host  string // with the parenthesis that ends it
	parts []part
	tried bareNumber
}

// A bareNumber is the place of a number that nothing marks as a size: the how manyth of which part. The zero value is none.
type bareNumber struct {
	part, nth int
	// paired takes the next number for a height, as in /1920/1080/a.jpg and a_1920_1080.jpg. That is the next of the same part, or else the first of the next.
	paired bool
}

// maxTried is how many bare numbers of a URL are tried, from its end.
const maxTried = 4

// triedIn returns the places of the tried numbers in a text that stands for one of the parts.
func (p picture) triedIn(i int, text string) [][]int {
	numbers, t := bareNumbersIn(text), p.tried
	switch {
	case t.nth == 0:
	case i == t.part && t.nth <= len(numbers) && t.paired:
		return numbers[t.nth-1 : min(t.nth+1, len(numbers))]
	case i == t.part && t.nth <= len(numbers):
		return numbers[t.nth-1 : t.nth]
	case i == t.part+1 && t.paired && t.nth == len(bareNumbersIn(p.parts[t.part].text)):
		return numbers[:min(1, len(numbers))]
	}
	return nil
}

// sides returns the values of the tried numbers.
func (p picture) sides() (sides []int) {
	for i, each := range p.parts {
		for _, at := range p.triedIn(i, each.text) {
			side, _ := strconv.Atoi(each.text[at[0]:at[1]]) // These are a few digits.
			sides = append(sides, side)
		}
	}
	return sides
}

// pictureOf takes one bare number for a size too, unless that is zero.
func pictureOf(key string, tried bareNumber) picture {
	p := picture{tried: tried}
	key, query, hasQuery := strings.Cut(key, "?")
	host, path, _ := strings.Cut(key, ")/")
	p.host = host + ")"
	for text := range strings.SplitSeq(path, "/") {
		p.parts = append(p.parts, part{text: text})
	}
	for text := range strings.SplitSeq(query, "&") {
		if hasQuery {
			p.parts = append(p.parts, part{text: text, inQuery: true})
		}
	}
	for i := range p.parts {
		p.parts[i] = p.partAt(i, p.parts[i].text)
	}
	return p
}

// partAt reads a text in the place of one of the parts.
func (p picture) partAt(i int, text string) part {
	inPath := func(i int) string {
		if i < 0 || i >= len(p.parts) || p.parts[i].inQuery {
			return ""
		}
		return p.parts[i].text
	}
	own, isFolder := part{text: text, inQuery: p.parts[i].inQuery, head: text}, inPath(i+1) != ""
	switch tried := p.triedIn(i, text); {
	case len(tried) > 0:
		own.bare = text
		for _, at := range slices.Backward(tried) {
			own.pixels, own.bare = own.pixels+own.take(at[0], at[1]), own.bare[:at[0]]+"#"+own.bare[at[1]:] // No key has that, so no URL without a number fits.
		}
		slices.Reverse(own.lengths)
	case own.inQuery && quality.MatchString(text):
		own.take(0, len(text))
		own.lengths = nil
	case own.inQuery && sizeParameter.MatchString(text),
		isFolder && namesSize.MatchString(inPath(i-1)) && len(text) > 1 && len(text) < 5 && number.FindString(text) == text,
		isFolder && inPath(i+3) == "" && iiifEnd.MatchString(inPath(i+1)+"/"+inPath(i+2)) && iiifSize.MatchString(text):
		own.pixels = own.take(0, len(text))
	default:
		own.takeSizes(isFolder)
	}
	return own
}

// bareNumbersIn returns the places of the numbers that may be pixels.
func bareNumbersIn(text string) [][]int {
	return slices.DeleteFunc(digits.FindAllStringIndex(text, -1), func(at []int) bool { return at[1]-at[0] < 3 || at[1]-at[0] > 4 })
}

// bareNumbers returns those that may be tried, the last first.
func (p picture) bareNumbers() (places []bareNumber) {
	for i, each := range slices.Backward(p.parts) {
		for n := len(bareNumbersIn(each.text)); n > 0 && !each.hasSize; n-- {
			if places = append(places, bareNumber{part: i, nth: n}); len(places) > 1 && places[len(places)-2].part <= i+1 {
				places = append(places, bareNumber{i, n, true})
			}
		}
	}
	return places[:min(len(places), 2*maxTried-1)]
}

// take notes that a stretch of the text is a size, and returns the sum of its numbers.
func (p *part) take(start, end int) (sum float64) {
	if first := start + strings.IndexAny(p.text[start:end], "0123456789"); first < len(p.head) {
		p.head = p.text[:first]
	}
	p.hasSize = true
	for _, at := range number.FindAllStringIndex(p.text[start:end], -1) {
		n, _ := strconv.ParseFloat(p.text[start+at[0]:start+at[1]], 64) // The pattern has only such.
		before := p.text[max(start+at[0]-len("height="), 0) : start+at[0]]
		sum, p.lengths = sum+n, append(p.lengths, length{n, beforeHeight.MatchString(before)})
	}
	return sum
}

// withoutLengths takes a number that is no length, such as a quality or a density.
func (p *part) withoutLengths(take func() float64) float64 {
	defer func(lengths []length) { p.lengths = lengths }(p.lengths)
	return take()
}

// takeSizes takes each size out with the mark before it, or after it if it comes first.
func (p *part) takeSizes(isFolder bool) {
	rest := []byte(p.text)
	drop := func(start, end int) (sum float64) {
		if end < len(p.text) && isAlphanumeric(p.text[end]) || rest[start] == 0 {
			return 0
		}
		sum = p.take(start, end)
		if start > 0 && p.text[start-1] != '/' && p.text[start-1] != '=' {
			start--
		} else if end < len(p.text) && p.text[end] != '.' {
			end++
		}
		clear(rest[start:end])
		return sum
	}
	for _, at := range sizeWithin.FindAllStringSubmatchIndex(p.text, -1) {
		switch {
		case at[2] >= 0 && (!isDigit(p.text[at[2]]) || p.text[at[0]] == '@'):
			p.density += p.withoutLengths(func() float64 { return drop(at[2], at[3]) })
		case at[4] >= 0:
			p.withoutLengths(func() float64 { return drop(at[4], at[5]) })
		case at[6] >= 0:
			p.pixels += drop(at[6], at[7])
		}
	}
	others := sizeAfterEquals
	if isFolder {
		others = sizeOfFolder
	}
	for _, at := range others.FindAllStringSubmatchIndex(p.text, -1) {
		if !p.inQuery && (isFolder || strings.Contains(p.text[:at[2]], "=")) {
			p.pixels += drop(at[2], at[3])
		}
	}
	p.bare = strings.ReplaceAll(string(rest), "\x00", "")
	if p.hasSize && p.inQuery && strings.IndexByte(p.bare, '=') == len(p.bare)-1 { // Only its name is left.
		p.bare = ""
	} else if p.hasSize {
		p.bare = strings.Trim(p.bare, ",=")
	}
}

func isDigit(c byte) bool        { return '0' <= c && c <= '9' }
func isAlphanumeric(c byte) bool { return isDigit(c) || 'a' <= c|0x20 && c|0x20 <= 'z' }

// name is the same for all sizes of a picture.
func (p picture) name() string {
	name := p.host
	for _, each := range p.parts {
		if !each.hasSize || each.bare != "" {
			name = each.after(name, each.bare)
		}
	}
	return name
}

// after appends a text to the start of a key, in the part's place.
func (p part) after(start, text string) string {
	switch {
	case !p.inQuery:
		return start + "/" + text
	case strings.Contains(start, "?"):
		return start + "&" + text
	}
	return start + "?" + text
}

// size returns the picture's pixels and its density. Either is 0 if its URL does not say.
func (p picture) size() (pixels, density float64) {
	for _, each := range p.parts {
		pixels, density = pixels+each.pixels, density+each.density
	}
	return pixels, density
}

// distanceTo says how ill another size fits. A URL without pixels is taken for the largest. Of two that are equally near, the larger is better.
func (p picture) distanceTo(other picture) float64 {
	const largest = 1e5
	scaled := func(p picture) float64 {
		pixels, density := p.size()
		if pixels == 0 {
			pixels = largest
		}
		return pixels * max(density, 1)
	}
	over := scaled(other) - scaled(p)
	return max(over, 0.5-over)
}
