// Package sheet keeps a spreadsheet from taking a cell of a CSV file for a formula.
package sheet

import "strings"

// needsMark also holds for a text that only looks marked, so that FromText can give every text back.
func needsMark(cell string) bool {
	return strings.IndexAny(strings.TrimLeft(strings.TrimSpace(cell), "'"), "=+-@＝＋－＠") == 0
}

// AsText puts an apostrophe before what could be a formula.
func AsText(cell string) string {
	if needsMark(cell) {
		return "'" + cell
	}
	return cell
}

// FromText undoes AsText.
func FromText(cell string) string {
	if needsMark(cell) {
		return strings.TrimPrefix(cell, "'")
	}
	return cell
}
