package growth

// Time is no measure of work on a shared machine. So a test that needs one runs again in a build of its own, in which every
// turn of a loop adds to a counter, and so does every byte that is searched or copied by assembly. That covers our packages
// and the standard ones that work on text. Other libraries cannot be overlaid, and count only by what they call.

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// steps is the counter, or nil in a usual build.
var steps *int

const counterSource = `package counted
var Steps int
func First(size, at int) int { if at >= 0 { size = at }; Steps += size / 8; return at }
func Last(size, at int) int { Steps += size - at; return at }
func Whole[T any](size int, result T) T { Steps += size / 8; return result }
func Copied(size int) int { Steps += size / 8; return size }
func Cut(before, after string, found bool) (string, string, bool) { Steps += len(before) / 8; return before, after, found }
`

var (
	countedPackages = regexp.MustCompile(`^(bytes|strings|slices|maps|sort|bufio|strconv|path|mime.*|regexp.*|encoding/(xml|json|csv)|net/(url|textproto)|.*/fairshare/internal/.*)$`)

	// wrappers go round the calls whose loops cannot be given a counter. A %s is the first argument.
	wrappers = map[*regexp.Regexp]string{
		regexp.MustCompile(`^(bytealg|stringslite)\.Index`):                       "counter_.First(len(%s), ",
		regexp.MustCompile(`^bytealg\.LastIndex`):                                 "counter_.Last(len(%s), ",
		regexp.MustCompile(`^(bytealg\.Count|utf8\.(Valid(String)?$|RuneCount))`): "counter_.Whole(len(%s), ",
		regexp.MustCompile(`^stringslite\.Cut$`):                                  "counter_.Cut(%.0s",
		regexp.MustCompile(`^copy$`):                                              "counter_.Copied(%.0s",
	}
)

// Counting reports whether this build counts work. If not, it runs the test in one that does, and the caller must return.
func Counting(t *testing.T) bool {
	if steps != nil {
		return true
	}
	run := func(args ...string) string {
		out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return strings.TrimSpace(string(out))
	}
	folder, replaced := t.TempDir(), map[string]string{}
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(folder, name)
	}
	replace := func(path, text string) {
		replaced[path] = write(fmt.Sprintf("%x.go", sha256.Sum256([]byte(path))), text)
	}
	replace(filepath.Join(run("env", "GOROOT"), "src/counted/counted.go"), counterSource)
	const files = `{{range .GoFiles}}{{$.ImportPath}}{{"\t"}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`
	for line := range strings.Lines(run("list", "-deps", "-test", "-f", files, ".")) {
		switch pkg, path, _ := strings.Cut(strings.TrimSpace(line), "\t"); {
		case strings.HasSuffix(path, "/growth/counting.go"):
			replace(filepath.Join(filepath.Dir(path), "counter.go"), `package growth; import "counted"; func init() { steps = &counted.Steps }`)
		case countedPackages.MatchString(pkg) && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(pkg, "/growth"):
			replace(path, withCounters(t, path))
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replaced})
	t.Log(run("test", "-overlay", write("overlay.json", string(overlay)), "-vet=off", "-count=1", "-cpu=1", "-timeout=30m", "-v", "-run", "^"+t.Name()+"$", "."))
	return false
}

// withCounters returns a file's source, with its lines where they were.
func withCounters(t *testing.T, path string) string {
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	type insertion struct {
		at   token.Pos
		text string
	}
	insertions := []insertion{{file.Name.End(), `; import counter_ "counted"`}, {file.FileEnd, "\nvar _ = counter_.Copied\n"}}
	textOf := func(n ast.Node) string { return string(source[n.Pos()-file.FileStart : n.End()-file.FileStart]) }
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.ForStmt:
			insertions = append(insertions, insertion{n.Body.Lbrace + 1, "counter_.Steps++;"})
		case *ast.RangeStmt:
			insertions = append(insertions, insertion{n.Body.Lbrace + 1, "counter_.Steps++;"})
		case *ast.CallExpr:
			for name, wrapper := range wrappers {
				if name.MatchString(textOf(n.Fun)) {
					insertions = append(insertions, insertion{n.Pos(), fmt.Sprintf(wrapper, textOf(n.Args[0]))}, insertion{n.End(), ")"})
				}
			}
		}
		return true
	})
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.at, b.at) })
	var text strings.Builder
	from := file.FileStart
	for _, i := range insertions {
		text.Write(source[from-file.FileStart : i.at-file.FileStart])
		text.WriteString(i.text)
		from = i.at
	}
	return text.String()
}
