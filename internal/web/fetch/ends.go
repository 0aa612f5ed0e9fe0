package fetch

// A body without a length or chunks ends with its connection. A site that fails meanwhile resets that, but a proxy passes a reset on as an ordinary close.

import (
	"bytes"
	"encoding/json"
	"slices"
)

// EndIsUnknown reports whether a proxy may have hidden that the body broke off, and its content does not tell either.
func (x *Exchange) EndIsUnknown() bool {
	if !x.closedByProxy || x.Truncated != "" {
		return false
	}
	content, small := x.SmallContent()
	switch {
	case !small:
		return true
	case x.CodingBreaksOff():
		return true
	case len(x.codings()) > 0 && int64(len(content)) != x.BodySize(): // Its coding has ended.
		return false
	}
	return !x.EndsItsPage() && !endsAsAFile(bytes.TrimSpace(content))
}

// MayEndEarly reports whether nothing but the end of its connection says that the body is whole, with or without a proxy.
func (x *Exchange) MayEndEarly() bool {
	return x.endedByClose && x.Truncated == "" && len(x.codings()) == 0 && !x.EndsItsPage()
}

// EndsItsPage reports whether a body has come as far as the last tag of a page.
func (x *Exchange) EndsItsPage() bool {
	const lastTag, reach = "</html>", 1 << 10 // Comments may follow it.
	content, _ := x.SmallContent()
	return bytes.Contains(bytes.ToLower(content[max(0, len(content)-reach):]), []byte(lastTag))
}

func endsAsAFile(content []byte) bool {
	ends := func(end string) bool { return bytes.HasSuffix(content, []byte(end)) }
	return slices.ContainsFunc([]string{"\xff\xd9", "IEND\xaeB`\x82", "\x00;", "%%EOF", "</rss>", "</feed>", "</urlset>", "</svg>"}, ends) ||
		(ends("}") || ends("]")) && json.Valid(content)
}
