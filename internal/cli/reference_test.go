package cli

// This file generates docs/reference.md, whose own sentences are in testdata/reference.tmpl.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"text/template"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	const file = "../../docs/reference.md"
	var want strings.Builder
	err := template.Must(template.New("reference.tmpl").Funcs(template.FuncMap{
		"calls": referenceCalls, "fields": referenceFields, "commands": referenceCommands, "flags": referenceFlags,
		"constant": sourceNumber, "values": sourceWords, "list": codeList, "count": humanize.Comma,
		"size": func(n int64) string { return strings.Replace(humanize.IBytes(uint64(n)), ".0", "", 1) },
	}).ParseFiles("testdata/reference.tmpl")).Execute(&want, map[string]reflect.Type{
		"Request": reflect.TypeFor[api.CrawlRequest](), "Crawl": reflect.TypeFor[api.Crawl](), "Tenant": reflect.TypeFor[api.TenantPatch](),
	})
	if err == nil && os.Getenv("FAIRSHARE_UPDATE_DOCS") != "" {
		err = os.WriteFile(file, []byte(want.String()), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(file); string(got) != want.String() {
		t.Error("docs/reference.md is stale. Run: FAIRSHARE_UPDATE_DOCS=1 go test ./internal/cli -run Reference")
	}
}

func TestTheManualExplainsEveryWarning(t *testing.T) {
	page, _ := os.ReadFile("../../docs/warnings.md")
	codes, err := sourceWords("crawl", "WarningCode")
	if err != nil {
		t.Fatal(err)
	}
	for _, code := range codes {
		if !strings.Contains(string(page), "\n| `"+code+"` | ") {
			t.Errorf("docs/warnings.md lacks a row for the warning %s", code)
		}
	}
}

func codeList(words []string) string { return "`" + strings.Join(words, "`, `") + "`" }

// referenceCalls lists the operations of the OpenAPI document that need a role.
func referenceCalls(role string) (string, error) {
	answer := httptest.NewRecorder()
	server.New(server.Config{}).Handler(prometheus.NewRegistry()).ServeHTTP(answer, httptest.NewRequest("GET", "/openapi.json", nil))
	var document struct {
		Paths map[string]map[string]struct {
			Summary string
			Role    string `json:"x-role"`
		}
	}
	err := json.Unmarshal(answer.Body.Bytes(), &document)
	var lines []string
	for _, path := range slices.Sorted(maps.Keys(document.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(document.Paths[path])) {
			if op := document.Paths[path][method]; op.Role == role {
				firstSentence, _, _ := strings.Cut(op.Summary, ". ")
				lines = append(lines, fmt.Sprintf("- `%s %s`: %s.", strings.ToUpper(method), path, firstSentence))
			}
		}
	}
	return strings.Join(lines, "\n"), err
}

// referenceFields lists a type's JSON fields that have a doc tag, and then names the others.
func referenceFields(top reflect.Type) string {
	var lines, others []string
	var walk func(prefix string, t reflect.Type)
	walk = func(prefix string, t reflect.Type) {
		for field := range t.Fields() {
			name, _, _ := strings.Cut(prefix+field.Tag.Get("json"), ",")
			switch doc, enum := field.Tag.Get("doc"), field.Tag.Get("enum"); {
			case field.Anonymous: // a crawl's settings, which its request has too
			case doc != "" && enum != "":
				lines = append(lines, fmt.Sprintf("- `%s` (%s): %s", name, codeList(strings.Split(enum, ",")), doc))
			case doc != "":
				lines = append(lines, fmt.Sprintf("- `%s`: %s", name, doc))
			case field.Type.Kind() == reflect.Struct && field.Type.Field(0).Tag != "":
				walk(name+".", field.Type)
			default:
				others = append(others, name)
			}
		}
	}
	walk("", top)
	if others != nil {
		lines = append(lines, "\nIt also has "+codeList(others)+".")
	}
	return strings.Join(lines, "\n")
}

// referenceCommands lists the commands in their groups.
func referenceCommands() string {
	var lines []string
	root := newRoot()
	for _, group := range root.Groups() {
		var names []string
		for _, cmd := range root.Commands() {
			var verbs []string
			for _, sub := range cmd.Commands() {
				verbs = append(verbs, sub.Name())
			}
			if cmd.GroupID == group.ID && !cmd.Hidden {
				names = append(names, strings.TrimSpace(cmd.Name()+" "+strings.Join(verbs, "|")))
			}
		}
		lines = append(lines, "- "+group.Title+" "+codeList(names)+".")
	}
	return strings.Join(lines, "\n")
}

// referenceFlags describes a command's flags, but only names those that one of the earlier commands has too.
func referenceFlags(name string, earlier ...string) string {
	commands := map[string]*cobra.Command{}
	for _, cmd := range newRoot().Commands() {
		commands[cmd.Name()] = cmd
	}
	// The page must be the same on every machine.
	byMachine := map[string]string{"browsers": "by the machine's cores and memory", "workers": "one for each core, up to 4"}
	var lines, repeated []string
	commands[name].LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden {
			return
		}
		if slices.ContainsFunc(earlier, func(other string) bool {
			twin := commands[other].Flag(flag.Name)
			return twin != nil && twin.Usage == flag.Usage
		}) {
			repeated = append(repeated, "--"+flag.Name)
			return
		}
		_, usage := pflag.UnquoteUsage(flag)
		if value := cmp.Or(byMachine[flag.Name], flag.DefValue); !slices.Contains([]string{"", "0", "0s", "false", "[]"}, value) {
			usage += " (default " + value + ")"
		}
		lines = append(lines, fmt.Sprintf("- `--%s`: %s.", flag.Name, strings.ReplaceAll(usage, "*", `\*`)))
	})
	if repeated != nil {
		lines = append([]string{"It takes " + codeList(repeated) + ".\n"}, lines...)
	}
	return strings.TrimSpace(strings.Join(lines, "\n"))
}

// sourceScope reads a package's constants from its source, since most are not exported.
// Imports are not followed, so a constant that needs one has no value.
func sourceScope(dir string) (*types.Scope, error) {
	set := token.NewFileSet()
	names, _ := filepath.Glob(filepath.Join("..", dir, "*.go"))
	var files []*ast.File
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(set, name, nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	pkg, _ := (&types.Config{IgnoreFuncBodies: true, Error: func(error) {}}).Check(dir, set, files, nil)
	return pkg.Scope(), nil
}

func sourceNumber(dir, name string) (int64, error) {
	scope, err := sourceScope(dir)
	if err != nil {
		return 0, err
	}
	if c, ok := scope.Lookup(name).(*types.Const); ok {
		if n, exact := constant.Int64Val(c.Val()); exact {
			return n, nil
		}
	}
	return 0, fmt.Errorf("%s has no integer constant %s", dir, name)
}

// sourceWords returns the values of a package's constants that have a string type of this name.
func sourceWords(dir, typeName string) (words []string, err error) {
	scope, err := sourceScope(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok && c.Type().String() == dir+"."+typeName {
			words = append(words, constant.StringVal(c.Val()))
		}
	}
	if words == nil {
		return nil, fmt.Errorf("%s has no constant of the type %s", dir, typeName)
	}
	slices.Sort(words)
	return words, nil
}
