package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// A type with many fields has several jobs, and every change to a crawl's life meets in these packages.
func TestNoTypeOfAPartitionHasManyFields(t *testing.T) {
	const most = 16
	types := 0
	err := filepath.WalkDir("../partition", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, name, nil, 0)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if s, ok := node.(*ast.StructType); ok {
				if types++; s.Fields.NumFields() > most {
					t.Errorf("the struct at %s has %d fields", files.Position(s.Pos()), s.Fields.NumFields())
				}
			}
		}
		return nil
	})
	if err != nil || types == 0 {
		t.Fatalf("found %d types: %v", types, err)
	}
}
