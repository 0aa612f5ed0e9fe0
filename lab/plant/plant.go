// Package plant makes builds whose failpoints are on, so that a test can show
// that a check notices a bug. See internal/sys/failpoint.
package plant

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// Program builds fairshare with the failpoints on, and returns the binary's name.
func Program(t testing.TB, failpoints ...string) string {
	t.Helper()
	return compile(t, "fairshare", program, append([]string{"build"}, flags(t, failpoints)...)...)
}

// Tests builds a package's tests with the failpoints on, and returns the binary's name.
func Tests(t testing.TB, pkg string, failpoints ...string) string {
	t.Helper()
	return compile(t, "test", pkg, append([]string{"test", "-c", "-vet=off"}, flags(t, failpoints)...)...)
}

// NextFormat builds fairshare as if wire.Format had risen, and returns the binary's name.
// No failpoint can change a constant, so the compiler gets another text for its file.
func NextFormat(t testing.TB) string {
	t.Helper()
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	const declaration = "const Format = "
	file, dir := filepath.Join(root, "internal/wire/doc.go"), t.TempDir()
	source, err := os.ReadFile(file)
	before, after, found := strings.Cut(string(source), declaration)
	if !found {
		t.Fatalf("%s does not declare the format (%v)", file, err)
	}
	next := write(t, dir, "doc.go", []byte(before+declaration+"1 + "+after))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{file: next}})
	if err != nil {
		t.Fatal(err)
	}
	return compile(t, "fairshare", program, "build", "-overlay", write(t, dir, "overlay.json", overlay))
}

// Check fails the test if the source lacks one of the failpoints. It builds nothing.
func Check(t testing.TB, failpoints ...string) {
	t.Helper()
	known, err := inSource()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range failpoints {
		if !known[name] {
			t.Fatalf("the source has no failpoint %q", name)
		}
	}
}

const (
	module  = "github.com/harborlight/fairshare"
	program = module + "/cmd/fairshare"
)

func flags(t testing.TB, failpoints []string) []string {
	t.Helper()
	Check(t, failpoints...)
	return []string{"-tags", "failpoints", "-ldflags", "-X " + module + "/internal/sys/failpoint.list=" + strings.Join(failpoints, ",")}
}

var inSource = sync.OnceValues(func() (map[string]bool, error) {
	root, err := moduleRoot()
	if err != nil {
		return nil, err
	}
	use, names := regexp.MustCompile(`\bOn\("([a-z-]+)"\)`), map[string]bool{}
	return names, filepath.WalkDir(filepath.Join(root, "internal"), func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") {
			return err
		}
		source, err := os.ReadFile(file)
		if text := string(source); strings.Contains(text, "failpoint") {
			for _, m := range use.FindAllStringSubmatch(text, -1) {
				names[m[1]] = true
			}
		}
		return err
	})
})

func compile(t testing.TB, name, pkg string, command ...string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), name)
	// The compiler must not take the cores from other tests' clusters.
	command = append([]string{"-n", "19", "go"}, command...)
	if out, err := exec.Command("nice", append(command, "-o", binary, pkg)...).CombinedOutput(); err != nil {
		t.Fatalf("it does not compile: %v\n%s", err, out)
	}
	return binary
}

func moduleRoot() (string, error) {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir, nil
		}
	}
	return "", errors.Join(errors.New("no go.mod above the test's directory"), err)
}

func write(t testing.TB, dir, name string, data []byte) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
