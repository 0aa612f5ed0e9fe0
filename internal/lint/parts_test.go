package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// changedIn returns what a function's statements change: the targets of assignments, and the first
// argument or the receiver of the calls by which package rules changes a map, a set or a signal.
func changedIn(body ast.Node) (changed []ast.Expr) {
	ast.Inspect(body, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.AssignStmt:
			changed = append(changed, n.Lhs...)
		case *ast.IncDecStmt:
			changed = append(changed, n.X)
		case *ast.CallExpr:
			if method, ok := n.Fun.(*ast.SelectorExpr); ok && slices.Contains([]string{"edit", "add", "remove", "Fire"}, method.Sel.Name) {
				changed = append(changed, method.X)
			} else if slices.Contains([]string{"delete", "clear", "setOrDelete"}, types.ExprString(n.Fun)) {
				changed = append(changed, n.Args[0])
			}
		}
		return true
	})
	return changed
}

// The parts of the ledger's State share a package, so the compiler cannot keep one from changing another's fields.
func TestEachPartOfTheLedgerChangesOnlyItsOwnFields(t *testing.T) {
	names, _ := filepath.Glob("../ledger/rules/*.go")
	positions := token.NewFileSet()
	var methods []*ast.FuncDecl
	needs := map[string][]string{} // by type: the fields that its literal takes from the State
	for _, name := range names {
		file, err := parser.ParseFile(positions, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(n ast.Node) bool {
			if f, ok := n.(*ast.FuncDecl); ok && f.Recv != nil {
				methods = append(methods, f)
			} else if literal, ok := n.(*ast.CompositeLit); ok && literal.Type != nil {
				owner := "*" + types.ExprString(literal.Type)
				for _, element := range literal.Elts {
					if field, ok := element.(*ast.KeyValueExpr); ok && isPart(field) {
						needs[owner] = append(needs[owner], types.ExprString(field.Key))
					}
				}
			}
			return true
		})
	}
	if !slices.Contains(needs["*Crawls"], "workers") || !slices.Contains(needs["*Admission"], "crawls") {
		t.Fatalf("the parts' needs were not found: %v", needs)
	}
	throughField := regexp.MustCompile(`^\w+\.(\w+)\.`)
	for _, f := range methods {
		owner := types.ExprString(f.Recv.List[0].Type)
		for _, target := range changedIn(f) {
			if m := throughField.FindStringSubmatch(types.ExprString(target)); m != nil && slices.Contains(needs[owner], m[1]) {
				t.Errorf("%s: %s changes %s; call a method of that part", positions.Position(target.Pos()), owner, types.ExprString(target))
			}
		}
	}
}

// isPart reports whether a field is set like "workers: all.Workers".
func isPart(field *ast.KeyValueExpr) bool {
	value, ok := field.Value.(*ast.SelectorExpr)
	return ok && slices.Contains([]string{"all", "s"}, types.ExprString(value.X)) && strings.EqualFold(value.Sel.Name, types.ExprString(field.Key))
}
