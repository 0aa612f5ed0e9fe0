package links

import "bytes"

// Decode returns a page or a plain text in UTF-8, from the encoding in which its links and its title are read. For any other document it returns nil.
func Decode(body []byte, contentType string) (text []byte, isMarkup bool) {
	format := formatOf("", contentType)
	isMarkup = format == formatHTML || format == formatXHTML || format == formatUnstated && bytes.HasPrefix(trimSpace(body), []byte("<"))
	if !isMarkup && format != formatPlain {
		return nil, false
	}
	var c charset
	if text = c.open(body, contentType); isMarkup && !c.settled {
		var s htmlScanner
		s.scan(text, format)
		if format == formatXHTML {
			c.declare(xmlEncoding(text))
		}
		c.declare(s.charset)
		text = c.unshift(text)
	}
	return c.toUTF8(text), isMarkup
}
