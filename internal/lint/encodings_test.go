package lint

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// decidedEncodings is like decided, for the encodings that are written by hand.
const decidedEncodings = "format 15, ed430b182d117cdf"

// encodes matches code that reads or writes a frontier's bytes, or computes its keys.
var encodes = regexp.MustCompile(`\*decoder\b|\bdecoder\{|\*hasher\)|\bbinary\.|\bs2\.|\bappend(Int|Bool|Bytes|Text|Entry|Key|Record|Block)\(`)

// No example covers every case of an encoding, so this goes by the source: of those functions, and of the constants that they name.
func TestWhoeverChangesAFrontiersEncodingHasDecidedOnItsNumber(t *testing.T) {
	var functions, constants []string
	for _, pattern := range []string{"../partition/frontier/*.go", "../crawl/*.go", "../store/seedlist/*.go"} {
		files, _ := filepath.Glob(pattern)
		for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			f, c := declarations(t, file)
			functions, constants = append(functions, f...), append(constants, c...)
		}
	}
	code := slices.DeleteFunc(functions, func(text string) bool { return !encodes.MatchString(text) })
	if len(code) < 20 {
		t.Fatalf("only %d functions seem to encode anything", len(code))
	}
	words := regexp.MustCompile(`\w+`).FindAllString(strings.Join(code, " "), -1)
	for _, constant := range constants {
		if name, _, _ := strings.Cut(constant, " "); slices.Contains(words, name) || name == "scopeKeyPrefix" {
			code = append(code, constant)
		}
	}
	slices.Sort(code)
	if now := fmt.Sprintf("format %d, %.8x", wire.Format, sha256.Sum256([]byte(strings.Join(code, "\n")))); now != decidedEncodings {
		t.Errorf("Code that encodes a frontier has changed. If its bytes have too, an older node would misread them: raise wire.Format, "+
			"and add files for TestFrontiersOfEarlierReleasesAreReadExactly. Then set decidedEncodings to %q.", now)
	}
}

// declarations returns the source of a file's functions and constants, without comments or layout.
func declarations(t *testing.T, path string) (functions, constants []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	source := func(node any) string {
		var text strings.Builder
		if err := printer.Fprint(&text, token.NewFileSet(), node); err != nil {
			t.Fatal(err)
		}
		return strings.Join(strings.Fields(text.String()), " ")
	}
	for _, declaration := range file.Decls {
		if group, ok := declaration.(*ast.GenDecl); !ok {
			functions = append(functions, source(declaration))
		} else if group.Tok == token.CONST {
			for _, spec := range group.Specs {
				constants = append(constants, source(spec))
			}
		}
	}
	return functions, constants
}
