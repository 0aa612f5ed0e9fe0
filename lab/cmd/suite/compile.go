package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// simulatedPackages take much CPU, and their tests wait on a simulated clock or on none. Busy cores only make them slower.
var simulatedPackages = regexp.MustCompile(`^internal/(coordinator/upkeep|faulttest|gate|ledger|ledger/backup|partition|partition/frontier|partition/root/model|share)$`)

// A testPackage is what `go list` says of a package.
type testPackage struct {
	ImportPath, Dir                    string
	Module                             struct{ Path, Dir string }
	TestGoFiles, XTestGoFiles          []string
	Imports, TestImports, XTestImports []string
}

func (p *testPackage) name() string { return strings.TrimPrefix(p.ImportPath, p.Module.Path+"/") }

func (p *testPackage) isSimulated() bool { return simulatedPackages.MatchString(p.name()) }

func (p *testPackage) usesSimulatedClock() bool {
	return slices.Contains(slices.Concat(p.Imports, p.TestImports, p.XTestImports), "testing/synctest")
}

// compileTests compiles one lane's packages in both modes, and lists their tests.
func compileTests(ctx context.Context, simulated bool) ([]test, error) {
	packages, err := listPackages(ctx, simulated)
	if err != nil {
		return nil, err
	}
	var tests []test
	for _, m := range []mode{long, race} {
		for i, batch := range withDistinctNames(packages) {
			folder := filepath.Join(batch[0].Module.Dir, ".cache/suite", fmt.Sprint(m, "-", i))
			args := []string{"test", "-c", fmt.Sprint("-race=", m == race), "-o", folder + "/"}
			for _, p := range batch {
				args = append(args, p.ImportPath)
			}
			if _, err := output(exec.CommandContext(ctx, "go", args...)); err != nil {
				return nil, err
			}
			for _, p := range batch {
				found, err := listTests(ctx, test{mode: m, in: p, program: filepath.Join(folder, path.Base(p.ImportPath)+".test")})
				if err != nil {
					return nil, err
				}
				tests = append(tests, found...)
			}
		}
	}
	return tests, nil
}

func listPackages(ctx context.Context, simulated bool) ([]*testPackage, error) {
	listed, err := output(exec.CommandContext(ctx, "go", "list", "-json", "./..."))
	if err != nil {
		return nil, err
	}
	var packages []*testPackage
	for decoder := json.NewDecoder(bytes.NewReader(listed)); decoder.More(); {
		p := new(testPackage)
		if err := decoder.Decode(p); err != nil {
			return nil, fmt.Errorf("read the list of packages: %w", err)
		}
		if len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 && p.isSimulated() == simulated {
			packages = append(packages, p)
		}
	}
	return packages, nil
}

// withDistinctNames divides packages into batches that `go test -c` accepts, which names each program after its folder.
func withDistinctNames(packages []*testPackage) (batches [][]*testPackage) {
	seen := map[string]int{}
	for _, p := range packages {
		i := seen[path.Base(p.ImportPath)]
		seen[path.Base(p.ImportPath)]++
		if i == len(batches) {
			batches = append(batches, nil)
		}
		batches[i] = append(batches[i], p)
	}
	return batches
}

// listTests returns a copy of like for each test, example and fuzz target in its program.
func listTests(ctx context.Context, like test) (tests []test, err error) {
	list := exec.CommandContext(ctx, like.program, "-test.list", "^(Test|Example|Fuzz)")
	list.Dir, list.Env = like.in.Dir, like.environment()
	names, err := output(list)
	for like.name = range strings.FieldsSeq(string(names)) {
		tests = append(tests, like)
	}
	return tests, err
}

func output(cmd *exec.Cmd) ([]byte, error) {
	cmd.Stderr = os.Stderr
	said, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%.80s: %w\n%s", cmd, err, said)
	}
	return said, nil
}
