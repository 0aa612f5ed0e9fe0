package browser

// This file chooses what to click next. It does no I/O.

import (
	"cmp"
	"slices"
)

const (
	// patience is how many clicks in a row may lead to nothing new: of one that goes onward, or of controls that each reveal the next.
	patience = 4
	// familyPatience is the same for a family that clicks have revealed, such as a calendar's days.
	familyPatience = 8
	// textPatience is how many clicks in a row may show only new text, before the page's other controls get their turns.
	textPatience = 24
	// plainLinks is how many links of a family must be plain, for the others to count as such.
	plainLinks = 3
)

type control struct {
	description
	purpose  purpose
	rank     rank
	frame    *frame // in which it was last seen
	family   *family
	followed bool // It is a link that the crawl follows.

	via    *control // whose click revealed it
	batch  int      // Those that appeared together share it.
	depth  int      // at least the clicks that led to it
	barren int      // how many of the clicks that led to it, counting backwards, found nothing

	done      bool
	hasSent   bool // It has been the tour's sender.
	stirred   bool // It has led to a request, or has revealed another control.
	clicks    int
	fruitless int // of the latest of those
	detours   int // clicks and loads that may still be spent on bringing it back
}

type family struct {
	members          []*control
	leaves           bool // A member has led to another page.
	order            int  // of its first fruit, from 1
	fruit, fruitless int
	onlyText         int             // of its latest clicks
	unsentInVain     int             // see pairWithMenu
	fruitAtChoice    map[*family]int // its fruit when a member of the other was last chosen
}

// A tour is the clicks on one page. It goes depth first, since a click may hide what the last one revealed.
// What is hidden before its turn is brought back, by the clicks that led to it or by loading the page again.
type tour struct {
	bold         bool // Controls that change something are clicked like others.
	byKey        map[string]*control
	all          []*control
	families     map[string]*family
	fruitful     []*family
	last, sought *control
	batch        int

	sender *control // see pairWithMenu
	unsent *family  // of the option that it is to send
}

// meet returns the control that has a description, which the last click has revealed if it is new.
func (t *tour) meet(d description) (c *control, isNew bool) {
	if c = t.byKey[d.Key]; c != nil {
		c.Number = d.Number
		return c, false
	}
	if t.byKey == nil {
		t.byKey, t.families = map[string]*control{}, map[string]*family{}
	}
	c = &control{description: d, via: t.last, batch: t.batch, detours: 1}
	if c.purpose, c.rank = d.judge(); t.bold && c.rank == rankChange {
		c.rank = rankUnknown
	}
	if via := c.via; via != nil {
		c.depth = via.depth + via.clicks
		c.detours += c.depth
		if via.Family == d.Family { // It may be the way back, which must wait until the other has gone to the end.
			c.batch = via.batch
		}
		if via.fruitless > 0 {
			c.barren = via.barren + 1
		}
	}
	name := d.Family + string(rune(c.rank))
	if t.families[name] == nil {
		t.families[name] = &family{fruitAtChoice: map[*family]int{}}
	}
	c.family, c.done = t.families[name], c.barren >= patience
	t.byKey[d.Key], t.all, c.family.members = c, append(t.all, c), append(c.family.members, c)
	return c, true
}

func (c *control) isDue() bool {
	switch f := c.family; {
	case c.done:
		return false
	case c.rank == rankChange: // It is clicked only for the warning.
		return f.fruit+f.fruitless == 0
	case c.rank == rankLink:
		return f.fruitless < plainLinks || f.fruit > 0 && f.fruitless < familyPatience
	}
	return c.via == nil || c.family.fruitless < familyPatience
}

// next returns which of the controls that are present to click. If none, it reports whether to load the page again.
func (t *tour) next(present []*control) (c *control, reload bool) {
	if due := slices.DeleteFunc(slices.Clone(present), func(c *control) bool { return !c.isDue() }); len(due) > 0 {
		c = slices.MinFunc(due, func(a, b *control) int {
			return cmp.Or(cmp.Compare(a.stage(), b.stage()), cmp.Compare(b.batch, a.batch), cmp.Compare(a.rank, b.rank), cmp.Compare(b.clicks, a.clicks))
		})
	}
	for _, hidden := range t.all {
		if !hidden.isDue() || hidden.detours == 0 || hidden.rank == rankRetreat || hidden.rank == rankChange || c != nil && c.stage() <= hidden.stage() {
			continue
		}
		hidden.detours, t.sought = hidden.detours-1, hidden
		for via := hidden.via; via != nil; via = via.via {
			if slices.Contains(present, via) {
				return via, false
			}
		}
		t.last = nil
		return nil, true
	}
	if c != nil && t.sought != nil && t.sought.detours > 0 { // Another was met on the way, which must then be gone anew.
		t.sought.detours, t.sought = t.sought.depth+1, nil
	}
	return c, false
}

// mayMatter reports whether a control that is left unclicked is worth a warning.
func (c *control) mayMatter() bool {
	return c.rank < rankRetreat && (c.family.fruit > 0 || c.family.fruitless < patience)
}

// stage puts links and changes after all else, whenever they appeared.
func (c *control) stage() rank {
	if c.family.leaves || c.family.onlyText > textPatience {
		return max(c.rank, rankLink)
	}
	return max(c.rank, rankRetreat)
}

// An outcome is what came of a click.
type outcome struct {
	fruitful bool // The page asked for something new, or showed a new link. For a link: a script took it over.
	shows    bool // The page showed a new text. That is no fruit, but a list that does so is not at its end.
	left     bool // It led to another page.
	spent    bool // There is no use in clicking it again.
}

// passOver notes a click that has done nothing.
func (t *tour) passOver(c *control) {
	c.done, c.clicks, c.family.fruitless = true, c.clicks+1, c.family.fruitless+1
	t.pairWithMenu(c, false)
}

// pairWithMenu takes each click. Some menus do nothing until a button beside them is pressed. So once such a button has borne fruit,
// it is pressed after each option that has borne none, until that has been in vain a few times in a row.
func (t *tour) pairWithMenu(c *control, fruitful bool) {
	switch {
	case c == t.sender && t.unsent != nil && fruitful:
		t.unsent.unsentInVain, t.unsent.fruitless, t.unsent = 0, 0, nil
	case c == t.sender && t.unsent != nil:
		t.unsent.unsentInVain, t.unsent = t.unsent.unsentInVain+1, nil
	case c.BesideMenu && fruitful && c.stage() == rankRetreat && !c.hasSent:
		t.sender, c.hasSent = c, true
		for _, option := range t.all {
			if f := option.family; option.Selects && f.fruit == 0 {
				option.done, f.fruitless, f.unsentInVain = false, 0, 0
			}
		}
	case c.Selects && !fruitful && t.sender != nil && c.family.fruit == 0 && c.family.unsentInVain < patience:
		t.batch++
		t.unsent = c.family
		t.sender.done, t.sender.family.fruitless, t.sender.batch = false, 0, t.batch
	}
}

func (t *tour) clicked(c *control, o outcome) {
	f, detour := c.family, c.done
	t.last, t.batch, c.clicks = c, t.batch+1, c.clicks+1
	if f.leaves = f.leaves || o.left; o.fruitful {
		c.fruitless, f.fruitless, f.onlyText, f.fruit = 0, 0, 0, f.fruit+1
	} else if o.shows && !detour && !o.left {
		c.fruitless, f.fruitless, f.onlyText = 0, 0, f.onlyText+1
	} else if !detour {
		c.fruitless, f.fruitless = c.fruitless+1, f.fruitless+1
	}
	isChoice := c.Peers > 1 && c.rank != rankOnward
	c.done = o.spent || !o.fruitful && (detour || c.rank != rankOnward || c.fruitless >= patience) || isChoice && (c.Opens || c.Selects)
	c.done = c.done || c.clicks >= patience && codeWords.senseOf(c.Names).has(zoom) // Each level of a map has a screen of tiles.
	if c.rank == rankAssent {                                                       // The notice's other buttons would show no more.
		for _, other := range t.all {
			other.done = other.done || other.Notice == c.Notice && other.rank == rankConsent
		}
	}
	t.pairWithMenu(c, o.fruitful)
	if !o.fruitful || c.stage() > rankRetreat {
		return
	}
	if f.order == 0 {
		t.fruitful = append(t.fruitful, f)
		f.order = len(t.fruitful)
	}
	if isChoice {
		t.repeatBefore(f)
	}
}

// repeatBefore has the families that bore fruit before this one, or were revealed by it, clicked again. They may ask for
// other things after its choice, as a pager does under another tab. One for which that was once in vain is left alone.
func (t *tour) repeatBefore(chosen *family) {
	for _, f := range t.fruitful {
		via := f.members[0].via
		if f == chosen || f.order > chosen.order && (via == nil || via.family != chosen) || f.fruitAtChoice[chosen] == f.fruit {
			continue
		}
		f.fruitAtChoice[chosen] = f.fruit
		for _, c := range f.members {
			if c.clicks > 0 {
				c.done, c.fruitless, c.batch, c.detours = false, 0, t.batch, 0
			}
		}
	}
}
