package fetch

import (
	"testing"
)

func TestANameWithAnEmptyLabelIsNeverDialled(t *testing.T) {
	if tried, err := dialled(t, Config{}, "http://a.test../", "8.8.8.8"); len(tried) > 0 || CauseOf(err) != NoSuchName {
		t.Errorf("tried %v: %v", tried, err)
	}
}
