package wire

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
)

// Concluded returns a position that has the conclusion's counts in place of its own.
func (p *Position) Concluded(c *Conclusion) *Position {
	if p == nil || len(c.GetWarnings()) == 0 {
		return p
	}
	p = proto.CloneOf(p)
	if p.Skips == nil {
		p.Skips = map[string]int64{}
	}
	maps.Copy(p.Skips, c.Skips)
	for _, warning := range c.Warnings {
		p.Warnings = append(slices.DeleteFunc(p.Warnings, func(old *Warning) bool { return old.Code == warning.Code }), warning)
	}
	return p
}
