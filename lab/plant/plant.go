// Package plant puts bugs into a build, so that a test can show that a check
// notices them. They reach the compiler as an overlay, and never the tree.
package plant

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// An Edit replaces the one occurrence of Old in a file, which is named from the
// module's root. Without Old, New is the whole of a new file.
type Edit struct{ File, Old, New string }

// Replace returns an Edit.
func Replace(file, old, new string) Edit { return Edit{file, old, new} }

// An Overlay is the name of a file for the go command's -overlay flag.
type Overlay string

// Lay makes the edits, in order, to copies of the files. It fails the test if the
// source no longer fits one, and is cheap enough to be called for that alone.
func Lay(t testing.TB, edits ...Edit) Overlay {
	t.Helper()
	root, dir := moduleRoot(t), t.TempDir()
	copies := map[string]string{}
	for _, e := range edits {
		original, text := filepath.Join(root, e.File), e.New
		if e.Old != "" {
			source, err := os.ReadFile(cmp.Or(copies[original], original))
			if n := strings.Count(string(source), e.Old); err != nil || n != 1 {
				t.Fatalf("%s has %q %d times: bring this planted bug up to date (%v)", e.File, e.Old, n, err)
			}
			text = strings.Replace(string(source), e.Old, e.New, 1)
		}
		copies[original] = write(t, dir, strings.ReplaceAll(e.File, "/", "-"), []byte(text))
	}
	list, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		t.Fatal(err)
	}
	return Overlay(write(t, dir, "overlay.json", list))
}

// Program builds fairshare with the overlay, and returns the binary's name.
func (o Overlay) Program(t testing.TB) string {
	t.Helper()
	return o.compile(t, "fairshare", filepath.Join(moduleRoot(t), "cmd/fairshare"), "build")
}

// Tests builds the calling package's tests with the overlay, and returns the binary's name.
func (o Overlay) Tests(t testing.TB) string {
	t.Helper()
	return o.compile(t, "test", ".", "test", "-c", "-vet=off")
}

func (o Overlay) compile(t testing.TB, name, pkg string, command ...string) string {
	t.Helper()
	binary := filepath.Join(filepath.Dir(string(o)), name)
	// The compiler must not take the cores from other tests' clusters.
	command = append([]string{"-n", "19", "go"}, command...)
	if out, err := exec.Command("nice", append(command, "-overlay", string(o), "-o", binary, pkg)...).CombinedOutput(); err != nil {
		t.Fatalf("it does not compile: %v\n%s", err, out)
	}
	return binary
}

func moduleRoot(t testing.TB) string {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Fatalf("no go.mod above the test's directory (%v)", err)
	return ""
}

func write(t testing.TB, dir, name string, data []byte) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
