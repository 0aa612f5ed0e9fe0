package cookies

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// parseDate reads the value of Expires as section 5.1.1 of RFC 6265 says: each word is the
// first of a time, a day, a month and a year that it can be, and that is still missing.
func parseDate(text string) (_ time.Time, ok bool) {
	months := strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
	var clock []int
	day, year := -1, -1
	month := -1
	for word := range strings.FieldsFuncSeq(strings.ToLower(text), isDateDelimiter) {
		switch number, digits := leadingNumber(word); {
		case clock == nil && parseClock(word) != nil:
			clock = parseClock(word)
		case day < 0 && (digits == 1 || digits == 2):
			day = number
		case month < 0 && len(word) >= 3 && slices.Contains(months, word[:3]):
			month = slices.Index(months, word[:3]) + 1
		case year < 0 && digits >= 2 && digits <= 4:
			year = fullYear(number)
		}
	}
	if clock == nil || month < 0 || year < 1601 {
		return time.Time{}, false
	}
	date := time.Date(year, time.Month(month), day, clock[0], clock[1], clock[2], 0, time.UTC)
	return date, date.Day() == day && date.Minute() == clock[1] // Date carries over what is out of range.
}

func isDateDelimiter(r rune) bool {
	inWord := '0' <= r && r <= ':' || 'a' <= r && r <= 'z'
	return r == '\t' || ' ' <= r && r <= '~' && !inWord
}

// parseClock returns the hour, the minute and the second, or nil.
func parseClock(word string) (clock []int) {
	for i, part := range strings.SplitN(word, ":", 3) {
		if number, digits := leadingNumber(part); (digits == 1 || digits == 2) && (i == 2 || digits == len(part)) {
			clock = append(clock, number)
		}
	}
	if len(clock) < 3 {
		return nil
	}
	return clock
}

func leadingNumber(word string) (number, digits int) {
	digits = len(word) - len(strings.TrimLeft(word, "0123456789"))
	number, _ = strconv.Atoi(word[:digits]) // Callers refuse no digits, and too many.
	return number, digits
}

func fullYear(year int) int {
	switch {
	case year < 70:
		return year + 2000
	case year < 100:
		return year + 1900
	}
	return year
}
