package lint

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\[([^\]]*)\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
	citedPage   = regexp.MustCompile(`(?m)(?://|^#) .*?\b((?:docs|journal|lab)/[\w/.-]+\.md(?:#[\w-]+)?)`)
)

// anchors returns the fragments that GitHub gives to a page's headings.
func anchors(page string) []string {
	var all []string
	seen := map[string]int{}
	for _, m := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1) {
		words := strings.ToLower(link.ReplaceAllString(strings.TrimSpace(m[1]), "$1"))
		name := strings.ReplaceAll(punctuation.ReplaceAllString(words, ""), " ", "-")
		if n := seen[name]; n > 0 {
			all = append(all, fmt.Sprintf("%s-%d", name, n))
		} else {
			all = append(all, name)
		}
		seen[name]++
	}
	return all
}

// targets returns what a file refers to, as paths from the root: the links of a page, or the pages that comments cite.
func targets(name, text string) []string {
	var all []string
	if path.Ext(name) != ".md" {
		for line := range strings.Lines(text) {
			if !strings.Contains(line, ".md") {
				continue
			}
			if m := citedPage.FindStringSubmatch(line); m != nil {
				all = append(all, m[1])
			}
		}
		return all
	}
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
	for _, m := range link.FindAllStringSubmatch(prose, -1) {
		if u, err := url.Parse(m[2]); err == nil && u.IsAbs() {
			continue
		}
		if strings.HasPrefix(m[2], "#") {
			all = append(all, name+m[2])
		} else {
			all = append(all, path.Join(path.Dir(name), m[2]))
		}
	}
	return all
}

func exists(tree fs.FS, target string) bool {
	name, fragment, _ := strings.Cut(target, "#")
	if fragment == "" || path.Ext(name) != ".md" {
		_, err := fs.Stat(tree, name)
		return err == nil
	}
	page, err := fs.ReadFile(tree, name)
	return err == nil && slices.Contains(anchors(string(page)), fragment)
}

// deadLinks searches the given files and folders.
func deadLinks(t *testing.T, tree fs.FS, roots ...string) []string {
	var dead []string
	for _, root := range roots {
		err := fs.WalkDir(tree, root, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !slices.Contains([]string{".md", ".go", ".proto", ".yaml"}, path.Ext(name)) {
				return err
			}
			text, err := fs.ReadFile(tree, name)
			for _, target := range targets(name, string(text)) {
				if !exists(tree, target) {
					dead = append(dead, name+": "+target)
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return dead
}

func TestNoLinkIsDead(t *testing.T) {
	// The roots are named, since tools and builds leave others' documents beside them.
	for _, dead := range deadLinks(t, os.DirFS("../.."), "README.md", "CONTRIBUTING.md", "CHANGELOG.md", "docs", "journal", "lab", "internal") {
		t.Errorf("%s does not exist", dead)
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"docs/a.md": {Data: []byte("# A crawl's `max_pages`\n## Cost\n## Cost\n```\n# Code\n[x](code.md)\n```\n")},
		"docs/b.md": {Data: []byte("[1](a.md#a-crawls-max_pages) [2](a.md#cost-1) [3](https://example.org/) `[4](span.md)` [5](a.md#code) [`6`](../c.md) [7](#none)")},
		"load.yaml": {Data: []byte("# See docs/a.md.\n# See journal/gone.md.\n")},
	}
	want := []string{"docs/b.md: docs/a.md#code", "docs/b.md: c.md", "docs/b.md: docs/b.md#none", "load.yaml: journal/gone.md"}
	if got := deadLinks(t, tree, "."); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
