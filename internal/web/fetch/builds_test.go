package fetch

import (
	"go/build"
	"slices"
	"testing"
)

func TestOnlyAMacWithARMAndWithoutCgoLacksOldHandshakes(t *testing.T) {
	for _, cgo := range []bool{false, true} {
		mac := build.Default
		mac.GOOS, mac.GOARCH, mac.CgoEnabled = "darwin", "arm64", cgo
		p, err := mac.ImportDir(".", 0)
		if err != nil {
			t.Fatal(err)
		}
		for file, want := range map[string]bool{"legacy.go": cgo, "legacy13.go": cgo, "legacy_darwin_arm64.go": !cgo} {
			if got := slices.Contains(p.GoFiles, file); got != want {
				t.Errorf("with cgo %v, %s is built: %v", cgo, file, got)
			}
		}
	}
}
