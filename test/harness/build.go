// Package harness builds test programs ahead of their runs, and runs them. The commands in test/suite and test/soak
// use it. "Testing" in docs/architecture.md says how to use those.
package harness

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Runtime is how a test program is built.
type Runtime string

const (
	Ordinary Runtime = "ordinary"
	Ordered  Runtime = "ordered"
	Race     Runtime = "race"
)

const (
	// ProgramsVariable names a directory of programs that were built from these sources. Only those that it lacks are
	// built, so that no compiler need run beside a cluster.
	ProgramsVariable = "RELAYCHAIN_TEST_PROGRAMS"
	// BinaryVariable names the product's program for the tests of real processes.
	BinaryVariable = "RELAYCHAIN_BINARY"
	// SeedVariable has a job's order. Package rapid takes its seed from there.
	SeedVariable = "RAPID_SEED"

	module = "github.com/relaychain/relaychain"
	tags   = "-tags=gms_pure_go"
)

// Builder makes the programs that its directory lacks.
type Builder struct {
	// Root is that of the module, and Dir takes the programs. Both are absolute.
	Root, Dir string
	// Overlay changes the sources. Builders that differ in it must differ in Dir.
	Overlay Overlay

	hasLowThresholds bool
}

// Program has the tests of one package.
type Program struct {
	// Package is a path such as ./test/faults.
	Package string
	Runtime Runtime
	// Root is the module, or a copy of it, in which the tests find their data.
	Root string

	path, converter  string
	hasLowThresholds bool
}

// Packages expands patterns as the go command does, and leaves out the packages that have no tests.
func Packages(root string, patterns ...string) ([]string, error) {
	const withTests = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"
	list, err := goCommand(root, nil, append([]string{"list", tags, "-buildvcs=false", "-f", withTests}, patterns...)...)
	return strings.Fields(strings.ReplaceAll(list, module, ".")), err
}

// Product returns the path of the relaychain program.
func (b Builder) Product() (string, error) { return b.command("./cmd/relaychain") }

func (b Builder) command(pkg string) (string, error) {
	program := filepath.Join(b.Dir, path.Base(pkg))
	return program, b.build(Ordinary, []string{"build"}, map[string]string{pkg: program})
}

// Tests returns a program for each package.
func (b Builder) Tests(runtime Runtime, packages ...string) ([]Program, error) {
	converter, err := Builder{Root: b.Root, Dir: b.Dir}.command("cmd/test2json")
	if err != nil {
		return nil, err
	}
	var programs []Program
	// The go command names a program after its folder, so namesakes go in different batches.
	var batches []map[string]string
	namesakes := map[string]int{}
	for _, pkg := range packages {
		p := Program{pkg, runtime, b.Root, filepath.Join(b.Dir, string(runtime), pkg+".test"), converter, b.hasLowThresholds}
		programs = append(programs, p)
		batch := namesakes[path.Base(pkg)]
		if namesakes[path.Base(pkg)]++; batch == len(batches) {
			batches = append(batches, map[string]string{})
		}
		batches[batch][pkg] = p.path
	}
	for _, batch := range batches {
		if err := b.build(runtime, []string{"test", "-c", "-vet=off"}, batch); err != nil {
			return nil, err
		}
	}
	return programs, nil
}

// build puts each package's program at its path, whole or not at all.
func (b Builder) build(runtime Runtime, args []string, paths map[string]string) error {
	maps.DeleteFunc(paths, func(_, program string) bool {
		_, err := os.Stat(program)
		return err == nil
	})
	if len(paths) == 0 {
		return nil
	}
	if err := os.MkdirAll(b.Dir, 0o755); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(b.Dir, "_building-") // another go command's ./... passes over it
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)

	overlay, cgo := Overlay{}, "CGO_ENABLED=0"
	maps.Copy(overlay, b.Overlay)
	switch runtime {
	case Race:
		args, cgo = append(args, "-race"), "CGO_ENABLED=1"
		if err := overlay.mendRaceRuntime(); err != nil {
			return err
		}
	case Ordered:
		if err := overlay.addOrderedRuntime(); err != nil {
			return err
		}
	}
	list, err := overlay.write(scratch)
	if err != nil {
		return err
	}
	args = append(args, tags, "-buildvcs=false", "-ldflags=-w", "-overlay", list, "-o", scratch+"/")
	if _, err := goCommand(b.Root, []string{cgo}, slices.AppendSeq(args, maps.Keys(paths))...); err != nil {
		return err
	}
	for _, program := range paths {
		if err := os.MkdirAll(filepath.Dir(program), 0o755); err != nil {
			return err
		}
		if err := os.Rename(filepath.Join(scratch, filepath.Base(program)), program); err != nil {
			return err
		}
	}
	return nil
}

func goCommand(dir string, env []string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return string(output), nil
}
