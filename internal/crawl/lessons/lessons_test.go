package lessons

import (
	"strings"
	"testing"
)

func TestABookIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	var b Book
	menu := Key("menu")
	b.Learn(Set{menu: "first", Key("long"): strings.Repeat("x", MaxValueBytes+1)})
	early := b.All()
	for page := range uint64(10 * Max) {
		b.Learn(Set{page: "own", menu: "later"})
	}
	if all := b.All(); len(all) > 2*Max || all[menu] != "first" || b.Says(0) != "" || b.Says(10*Max-1) != "own" {
		t.Errorf("it has %d lessons, and says %q of the menu", len(all), all[menu])
	}
	if len(early) != 1 {
		t.Errorf("an early job has %d lessons", len(early))
	}
}
