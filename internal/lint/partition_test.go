package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// sourcesOf returns the files of a package, without its tests.
func sourcesOf(t *testing.T, dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, "*.go"))
	if len(names) == 0 {
		t.Fatalf("%s has no files", dir)
	}
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") })
}

// The parts of a partition share a package, so the compiler cannot keep them to its seams.
func TestThePartitionAnswersEachQuestionInOnePlace(t *testing.T) {
	for _, rule := range []struct{ pattern, files, advice string }{
		{`frontier\.(Add|AddAgain|Seed|Pass|FetchAgain)\(`, "admit.go", "call intake.Admit"},
		{`\.MaxPages\b`, "allowance.go", "call Allowance.pagesLeft"},
		{`[sS]pec\.Limits\b`, "allowance.go", "read the allowance"},
		{`(?m)^\t(\w+ +)?\*Partition\b`, "", "declare what the type needs"},
	} {
		pattern := regexp.MustCompile(rule.pattern)
		for _, name := range sourcesOf(t, "../partition") {
			text, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			if found, mayHave := pattern.Find(text), filepath.Base(name) == rule.files; found != nil && !mayHave {
				t.Errorf("%s has %q: %s", name, found, rule.advice)
			} else if found == nil && mayHave {
				t.Errorf("%s no longer has %s", name, rule.pattern)
			}
		}
	}
}

// A type has the methods of the types that it embeds too, so embedding does not hide its size.
func TestNoTypeOfThePartitionGrowsTooLarge(t *testing.T) {
	declared, embedded := map[string]int{}, map[string][]string{}
	nameOf := func(e ast.Expr) string { return strings.TrimPrefix(types.ExprString(e), "*") }
	for _, name := range sourcesOf(t, "../partition") {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if f, ok := node.(*ast.FuncDecl); ok && f.Recv != nil {
				declared[nameOf(f.Recv.List[0].Type)]++
			} else if spec, ok := node.(*ast.TypeSpec); ok {
				if s, ok := spec.Type.(*ast.StructType); ok {
					for _, field := range s.Fields.List {
						if field.Names == nil {
							embedded[spec.Name.Name] = append(embedded[spec.Name.Name], nameOf(field.Type))
						}
					}
				}
			}
		}
	}
	var methods func(string) int
	methods = func(name string) int {
		n := declared[name]
		for _, inner := range embedded[name] {
			n += methods(inner)
		}
		return n
	}
	if n := methods("Partition"); n == 0 || n >= 50 {
		t.Errorf("Partition has %d methods, and must have under 50: give the new ones to a part", n)
	}
	for name := range declared {
		if n := methods(name); n > 100 {
			t.Errorf("%s has %d methods: divide it", name, n)
		}
	}
}
