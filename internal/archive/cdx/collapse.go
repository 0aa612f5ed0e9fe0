package cdx

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// A collapser leaves out each line that has the same start of a field as the line before it, as the Wayback Machine does.
// A copy goes on where the original has stopped. The zero collapser keeps all lines.
type collapser struct {
	field  string
	length int // of the start that is compared
	room   int // for further lines

	last    string
	hasLast bool
}

// newCollapser reads FIELD or FIELD:LENGTH.
func newCollapser(text string, limit int) (c collapser, err error) {
	name, digits, hasLength := strings.Cut(text, ":")
	if c.length, c.room = math.MaxInt, limit; hasLength {
		if c.length, err = strconv.Atoi(digits); err != nil || c.length < 1 {
			return c, errors.New("what follows the colon must be a number of characters, as in timestamp:8")
		}
	}
	c.field, err = fieldNamed(name)
	return c, err
}

func (c *collapser) isFull() bool { return c.field != "" && c.room == 0 }

// keeps takes the lines in the order of the answer.
func (c *collapser) keeps(line string) bool {
	if c.field == "" {
		return true
	}
	value := fieldOf(line, c.field)
	if value = value[:min(len(value), c.length)]; c.isFull() || c.hasLast && value == c.last {
		return false
	}
	c.last, c.hasLast, c.room = strings.Clone(value), true, c.room-1
	return true
}
