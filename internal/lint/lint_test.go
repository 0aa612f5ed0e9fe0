// Package lint holds the tests that keep the tree in the shape that
// docs/architecture.md describes.
package lint

import (
	"bytes"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/harborlight/fairshare/"

// layers lists the folders of internal/ from the top. A folder's packages may
// import each other, and those of the layers after it.
var layers = []string{
	"cli",
	"renderer",
	"coordinator worker",
	"api",
	"partition ledger",
	"share gate",
	"search",
	"web",
	"archive",
	"store",
	"crawl",
	"wire",
	"sys",
}

// owners names the only package that may import each of these.
var owners = map[string]string{
	"go.etcd.io/":               "internal/ledger",
	"github.com/minio/minio-go": "internal/store",
	module + "lab":              "internal/cli", // for the demo
}

// deciders take time and events as arguments, and do no I/O.
var deciders = strings.Fields("share gate partition/trouble ledger/rules coordinator/monitor web/links web/novelty web/robots archive/warc crawl crawl/urlwords crawl/weburl wire")

// imports returns what each package's code imports, tests aside.
func imports(t *testing.T) map[string][]string {
	all := map[string][]string{}
	const root = "../.."
	err := filepath.WalkDir(root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && name != root && (strings.HasPrefix(entry.Name(), ".") || entry.Name() == "vendor") {
			return filepath.SkipDir
		}
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		pkg := path.Dir(strings.TrimPrefix(filepath.ToSlash(name), root+"/"))
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			all[pkg] = append(all[pkg], imported)
		}
		return nil
	})
	if err != nil || len(all) == 0 {
		t.Fatalf("found %d packages: %v", len(all), err)
	}
	return all
}

// folder returns the folder directly under internal/ that holds pkg.
func folder(pkg string) (string, bool) {
	rest, ok := strings.CutPrefix(strings.TrimPrefix(pkg, module), "internal/")
	name, _, _ := strings.Cut(rest, "/")
	return name, ok && !strings.HasPrefix(pkg, "internal/lint")
}

func layer(name string) int {
	return slices.IndexFunc(layers, func(l string) bool { return slices.Contains(strings.Fields(l), name) })
}

func TestImportsPointDown(t *testing.T) {
	for pkg, imported := range imports(t) {
		from, internal := folder(pkg)
		if internal && layer(from) < 0 {
			t.Errorf("%s is in no layer", pkg)
		}
		for _, other := range imported {
			if to, ok := folder(other); internal && ok && to != from && layer(to) <= layer(from) {
				t.Errorf("%s imports %s, which is not below it", pkg, other)
			}
		}
	}
}

// Package hold joins the worker's other parts. They stay apart so that each can be read and tested alone.
func TestPartsOfTheWorkerDoNotImportEachOther(t *testing.T) {
	parts := strings.Fields("session pipeline ship health")
	for pkg, imported := range imports(t) {
		for _, other := range imported {
			if slices.Contains(parts, strings.TrimPrefix(pkg, "internal/worker/")) && slices.Contains(parts, strings.TrimPrefix(other, module+"internal/worker/")) {
				t.Errorf("%s imports %s", pkg, other)
			}
		}
	}
}

// Package server joins the API's subjects. A subject that needs another declares an interface in its Config.
func TestSubjectsOfTheAPIDoNotImportEachOther(t *testing.T) {
	const server = "internal/coordinator/server"
	shared := []string{module + server + "/httpapi", module + server + "/owned"}
	for pkg, imported := range imports(t) {
		for _, other := range imported {
			if strings.HasPrefix(pkg, server+"/") && strings.HasPrefix(other, module+server) && !slices.Contains(shared, other) {
				t.Errorf("%s imports %s", pkg, other)
			}
		}
	}
}

func TestEachOutsideSystemHasOneImporter(t *testing.T) {
	for pkg, imported := range imports(t) {
		for _, other := range imported {
			for prefix, owner := range owners {
				if strings.HasPrefix(other, prefix) && !strings.HasPrefix(pkg, owner) && !strings.HasPrefix(module+pkg, prefix) {
					t.Errorf("%s imports %s, which is for %s alone", pkg, other, owner)
				}
			}
		}
	}
}

func TestLabKnowsNothingOfTheImplementation(t *testing.T) {
	for pkg, imported := range imports(t) {
		for _, other := range imported {
			if strings.HasPrefix(pkg, "lab") && strings.HasPrefix(other, module+"internal") {
				t.Errorf("%s imports %s", pkg, other)
			}
		}
	}
}

func TestDecidersDoNoIO(t *testing.T) {
	for pkg, imported := range imports(t) {
		if slices.Contains(deciders, strings.TrimPrefix(pkg, "internal/")) {
			for _, other := range imported {
				if slices.Contains(strings.Fields("os net net/http syscall log/slog"), other) {
					t.Errorf("%s imports %s", pkg, other)
				}
			}
		}
	}
}

// The settings in go.mod weaken TLS for the whole program. Only crawls may have it so, and nodes trust only their own key.
func TestWhoeverVerifiesAServerIsStrict(t *testing.T) {
	makesClient := regexp.MustCompile(`(?m)^[^/]*(http\.(Transport\{|Default(Client|Transport)|(Get|Post|Head)\()|tls\.(Dial|Client\(|LoadX509KeyPair))`)
	for pkg := range imports(t) {
		files, _ := filepath.Glob(filepath.Join("../..", pkg, "*.go"))
		for _, file := range files {
			if _, internal := folder(pkg); !internal || strings.HasSuffix(file, "_test.go") || strings.HasSuffix(pkg, "test") || pkg == "internal/web/fetch" || pkg == "internal/sys/strict" {
				continue
			}
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if makesClient.Match(text) && !bytes.Contains(text, []byte("strict.")) && !bytes.Contains(text, []byte("security.TLS()")) {
				t.Errorf("%s does not use package strict", file)
			}
		}
	}
}
