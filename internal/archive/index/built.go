package index

// This file has the entries of the records of package built. Such an entry is no capture, and is in no total.
// Its row of the kind ByURL lies behind those of all URLs, by the offset of its page. Package archive keeps its rows from all who ask for captures.

import (
	"slices"
	"strconv"
	"strings"
)

// KindBuilt is that of the text that a page's scripts have built. The entry's Detail is the offset of the page's record, a space, and any route.
const KindBuilt = "built"

// BuiltRows begins the keys of their rows of the kind ByURL. The offset of the page follows, and then their own.
const BuiltRows = ByURL + "\xff"

// BuiltDetail returns the Detail of an entry of KindBuilt.
func BuiltDetail(page int64, route string) string {
	return strings.TrimSpace(strconv.FormatInt(page, 10) + " " + Printable(route, ""))
}

// BuiltOn is the inverse of BuiltDetail.
func (e *Entry) BuiltOn() (page int64, route string) {
	offset, route, _ := strings.Cut(e.Detail, " ")
	return number(offset), route
}

func (e *Entry) builtKey() string {
	page, _ := e.BuiltOn()
	return NumberKey(NumberKey(BuiltRows, page), e.Offset)
}

// IsBuilt reports whether a row has an entry of KindBuilt. It decodes few.
func IsBuilt(row Row) bool {
	return row.Key < Errors && strings.HasSuffix(row.Value, KindBuilt) && Decode(row.Value).Kind == KindBuilt
}

// WithoutBuilt leaves out the rows of which IsBuilt is true.
func WithoutBuilt(rows Rows) Rows {
	return func(yield func([]Row, error) bool) {
		for some, err := range rows {
			if slices.ContainsFunc(some, IsBuilt) {
				if some = slices.DeleteFunc(slices.Clone(some), IsBuilt); len(some) == 0 && err == nil {
					continue
				}
			}
			if !yield(some, err) {
				return
			}
		}
	}
}
