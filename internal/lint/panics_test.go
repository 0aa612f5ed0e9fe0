package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A coordinator works on tenants' data in these folders.
const tenantsWork = "coordinator search archive store/pack store/seedlist store/imported store/group.go web/pdftext web/pagetext web/embeds"

// These have only the loops of the node itself, or of a child process. Without any of those, the process had better end.
const nodesOwn = "coordinator/run.go coordinator/coordinator.go coordinator/jurors.go coordinator/samestore.go coordinator/leader " +
	"coordinator/upkeep/upkeep.go web/pdftext/child.go"

func TestWorkOnTenantsDataStartsGoroutinesOnlyThroughPackageContain(t *testing.T) {
	for _, folder := range strings.Fields(tenantsWork) {
		err := filepath.WalkDir("../"+folder, func(name string, _ fs.DirEntry, err error) error {
			isExempt := slices.ContainsFunc(strings.Fields(nodesOwn), func(own string) bool { return strings.HasPrefix(name, "../"+own) })
			isTest := strings.HasSuffix(name, "_test.go") || strings.HasSuffix(filepath.Dir(name), "test")
			if err != nil || isExempt || isTest || !strings.HasSuffix(name, ".go") {
				return err
			}
			for _, fault := range bareGoroutines(t, name) {
				t.Error(fault)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func bareGoroutines(t *testing.T, name string) (faults []string) {
	better := map[string]string{
		"go": "contain.Go", "sync.WaitGroup": "contain.Tasks", "singleflight.Group": "contain.Flights",
		"errgroup.Group": "contain.Group", "errgroup.WithContext": "contain.WithContext",
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var used string
		switch node := node.(type) {
		case *ast.GoStmt:
			used = "go"
		case *ast.SelectorExpr:
			used = fmt.Sprintf("%v.%v", node.X, node.Sel)
		}
		if better[used] != "" {
			faults = append(faults, fmt.Sprintf("%v: use %s in place of %s, or a panic ends the node", files.Position(node.Pos()), better[used], used))
		}
	}
	return faults
}
