package wire

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
)

// Concluded returns a position that has the conclusion's counts in place of its own.
func (p *Position) Concluded(c *Conclusion) *Position {
	if p == nil || len(c.GetWarnings())+len(c.GetSkips()) == 0 {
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
	maps.DeleteFunc(p.Skips, func(_ string, count int64) bool { return count == 0 })
	p.Warnings = slices.DeleteFunc(p.Warnings, func(w *Warning) bool { return w.Count == 0 && slices.Contains(c.Warnings, w) })
	return p
}

// Undoing returns the conclusion that leads back to this position from another one. It is nil if that changes nothing.
func (p *Position) Undoing(c *Conclusion) *Conclusion {
	if p == nil || len(c.GetWarnings())+len(c.GetSkips()) == 0 {
		return nil
	}
	back := &Conclusion{Skips: map[string]int64{}}
	for skip := range c.Skips {
		back.Skips[skip] = p.Skips[skip]
	}
	for _, warning := range c.Warnings {
		old := &Warning{Code: warning.Code}
		if i := slices.IndexFunc(p.Warnings, func(w *Warning) bool { return w.Code == warning.Code }); i >= 0 {
			old = p.Warnings[i]
		}
		back.Warnings = append(back.Warnings, old)
	}
	return back
}

// LastWarnings returns the warnings of a crawl that has ended at this position, in whatever way.
func (p *Position) LastWarnings() []*Warning {
	all := slices.Clone(p.GetWarnings())
	for _, left := range p.GetUnfinished() {
		if i := slices.IndexFunc(all, func(w *Warning) bool { return w.Code == left.Code }); i >= 0 {
			all[i] = proto.CloneOf(all[i])
			all[i].Count += left.Count
		} else {
			all = append(all, left)
		}
	}
	return all
}
