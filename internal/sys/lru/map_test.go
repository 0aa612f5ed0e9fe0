package lru

import "testing"

func TestAMapKnowsTheOrderOfUse(t *testing.T) {
	var m Map[string, int]
	if key, _ := m.Oldest(); key != "" || m.Get("a") != 0 || m.Delete("a") != 0 {
		t.Error("the zero map is not empty")
	}
	for i, key := range []string{"a", "b", "c", "d", "b"} {
		m.Put(key, i+1)
	}
	if a, b, c, d := m.Get("a"), m.Peek("b"), m.Peek("c"), m.Delete("d"); a != 1 || b != 5 || c != 3 || d != 4 {
		t.Errorf("the values are %d, %d, %d and %d", a, b, c, d)
	}
	order := ""
	for key := range m.All() {
		order += key
	}
	if oldest, _ := m.Oldest(); order != "abc" || oldest != "c" || m.Len() != 3 {
		t.Errorf("the order is %q, with %q the oldest of %d", order, oldest, m.Len())
	}
}
