package rendering

// A page is passed over if its class has shown that pages like it load nothing new. That is no cause for a warning. But if a
// later page of the class finds something, and has no name that would explain why, then those that were passed over
// may have needed a browser just as much. The crawl warns of them at that moment.
//
// So the log has each class that has passed pages over since its last find, with the names that its scripts look for.
// A new holder needs those names to tell, as the last holder would have, whether one of them explains a find.

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func (q *Queue) passOver(c *class, page *wire.RenderPage) {
	q.setPassedOver(c, c.passedOver+1, page.Url)
	q.crawl.PassOver()
}

// warnOfPassedOver must be called for a page that has found something, before its class has counted that.
func (q *Queue) warnOfPassedOver(c *class, page *wire.RenderPage) {
	if c.passedOver == 0 {
		return
	}
	if !c.seeks(page) && !c.given.explains(page.Names) {
		q.crawl.Warn(crawl.WarnNotRendered, c.passedOver, c.example)
	}
	q.setPassedOver(c, 0, "")
}

func (cs *classes) setPassedOver(c *class, pages int64, example string) {
	cs.exampleBytes += len(example) - len(c.example)
	c.passedOver, c.example, c.changed = pages, example, true
	cs.changed = true
}

// commitClasses returns what the next entry of the log must say of the classes.
func (cs *classes) commitClasses(checkpoint bool) (all []*wire.RenderClass) {
	if !checkpoint && !cs.changed {
		return nil
	}
	cs.changed = false
	for key, c := range cs.byKey {
		if c.passedOver > 0 && checkpoint || c.changed && !checkpoint {
			all = append(all, c.encode(key))
		}
		c.changed = false
	}
	return all
}

func (c *class) encode(key uint64) *wire.RenderClass {
	stored := &wire.RenderClass{Key: key, PassedOver: c.passedOver, Example: c.example}
	if c.passedOver == 0 {
		return stored
	}
	stored.Sought, stored.Values = map[uint32]int32{}, map[uint32]int32{}
	for name, fruitless := range c.sought {
		stored.Sought[uint32(name)] = int32(fruitless)
		for value, fruitless := range c.values[name] {
			stored.Values[uint32(name)<<16|uint32(value)] = int32(fruitless)
		}
	}
	return stored
}

// restoreClasses makes the classes that a log holds.
func (cs *classes) restoreClasses(log []*wire.LogEntry) {
	latest := map[uint64]*wire.RenderClass{}
	for _, entry := range log {
		for _, stored := range entry.Renders.GetClasses() {
			latest[stored.Key] = stored
		}
	}
	cs.byKey = map[uint64]*class{}
	for key, stored := range latest {
		if stored.PassedOver == 0 {
			continue
		}
		c := &class{passedOver: stored.PassedOver, example: stored.Example}
		cs.byKey[key], cs.exampleBytes = c, cs.exampleBytes+len(c.example)
		for name, fruitless := range stored.Sought {
			cs.noteName(c, uint16(name))
			c.sought[uint16(name)] = int8(fruitless)
		}
		for pair, fruitless := range stored.Values {
			cs.valuesOf(c, uint16(pair>>16))[uint16(pair)] = int8(fruitless)
		}
	}
}
