package seedfile

import "io"

// A Format is what a user says that a text is. With the zero value, the text itself must show that.
type Format string

// In a List, commas, semicolons and bars belong to the URLs. In a Table, one of them or the tab parts the columns.
const (
	List  Format = "list"
	Table Format = "table"
)

type markedText struct {
	io.Reader
	format Format
}

// Mark returns the same text, which NewReader will read in this format.
func (f Format) Mark(text io.Reader) io.Reader { return markedText{text, f} }

// FormatOf returns the format with which a text was marked, if any.
func FormatOf(text io.Reader) Format {
	marked, _ := text.(markedText)
	return marked.format
}
