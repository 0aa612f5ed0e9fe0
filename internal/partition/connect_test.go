package partition

import (
	"reflect"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A need that connect forgets, or copies before its owner has made it, would panic only when it is first used.
func TestEveryPartHasAllThatItNeeds(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	all := []reflect.Value{reflect.ValueOf(b.p.rendered()).Elem()}
	for field, part := range reflect.ValueOf(b.p).Elem().Fields() {
		if field.Name != "common" {
			all = append(all, part.FieldByName(field.Name+"Needs"))
		}
	}
	for _, needs := range all {
		for field, need := range needs.Fields() {
			if need.IsZero() && field.Name != "encodedTerms" {
				t.Errorf("%s lacks %s", needs.Type().Name(), field.Name)
			}
		}
	}
}
