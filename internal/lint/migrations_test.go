package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheTableOfMigrationsIsTrue(t *testing.T) {
	const table = "internal/wire/MIGRATIONS.md"
	quoted, oldFormat := regexp.MustCompile("`([^`]+)`"), regexp.MustCompile(`\b[Ff]ormats? (before )?\d+\b[^.]`)
	var tests string
	for _, folders := range []string{"lab/e2e", "internal/*", "internal/*/*"} {
		tests += sourceOf(t, folders+"/*_test.go")
	}
	listed := map[string]bool{}
	for _, row := range regexp.MustCompile(`(?m)^\| \d+ \|.*\|(.*)\|(.*)\|$`).FindAllStringSubmatch(sourceOf(t, table), -1) {
		for _, code := range quoted.FindAllStringSubmatch(row[1], -1) {
			path := filepath.Join("..", code[1])
			if _, err := os.Stat(path); err != nil {
				t.Errorf("%s names code that is gone: %v", table, err)
			}
			listed[path], listed[filepath.Dir(path)] = true, true
		}
		if test := strings.Trim(row[2], " `"); !strings.Contains(tests, "\nfunc "+test+"(") {
			t.Errorf("%s names the test %s, which does not exist", table, test)
		}
	}
	for _, pattern := range []string{"../*/*.go", "../*/*/*.go", "../*/*/*/*.go"} {
		names, _ := filepath.Glob(pattern)
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".pb.go") || listed[filepath.Dir(name)] {
				continue
			} else if found := oldFormat.FindString(sourceOf(t, "internal/lint/"+name)); found != "" {
				t.Errorf("%s speaks of %q, so give its package a row in %s", name, found, table)
			}
		}
	}
}
