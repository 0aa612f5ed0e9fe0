// Package sheet keeps a spreadsheet from taking a cell of a CSV file for a formula.
//
// A spreadsheet chooses where cells end. One that parts them at semicolons or tabs does not heed the quotes of a file with commas,
// so for that reader a new cell begins after each semicolon, tab or line break within a text. Each such piece is marked by itself.
package sheet

import (
	"strings"
	"unicode"
)

const (
	cellEnds     = ";\t\r\n"
	formulaSigns = "=+-@＝＋－＠"
)

// needsMark also holds for a piece that only looks marked, so that FromText can give every text back.
func needsMark(piece string) bool {
	rest := strings.TrimLeftFunc(piece, func(c rune) bool { return c == '\'' || c == '"' || unicode.IsSpace(c) })
	return strings.IndexAny(rest, formulaSigns) == 0
}

// AsText puts an apostrophe before what could be a formula.
func AsText(cell string) string {
	return editMarked(cell, func(piece string) string { return "'" + piece })
}

// FromText undoes AsText.
func FromText(cell string) string {
	return editMarked(cell, func(piece string) string { return strings.TrimPrefix(piece, "'") })
}

func editMarked(cell string, edit func(piece string) string) string {
	var edited strings.Builder
	for cell != "" {
		piece := cell
		if end := strings.IndexAny(cell, cellEnds); end >= 0 {
			piece = cell[:end+1]
		}
		cell = cell[len(piece):]
		if needsMark(piece) {
			piece = edit(piece)
		}
		edited.WriteString(piece)
	}
	return edited.String()
}
