package harness

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// OrderOf hashes the module's Go sources and its list of dependencies. It is never 0.
func OrderOf(module fs.FS) (uint64, error) {
	sum := sha256.New()
	for _, root := range []string{"go.mod", "cmd", "internal", "test"} {
		err := fs.WalkDir(module, root, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || name != root && (path.Ext(name) != ".go" || strings.HasPrefix(entry.Name(), ".")) || entry.IsDir() {
				return err
			}
			text, err := fs.ReadFile(module, name)
			fmt.Fprintf(sum, "%s %d\n%s", name, len(text), text)
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return 1 + uint64(binary.BigEndian.Uint32(sum.Sum(nil))), nil
}

// SimulatedTests lists a package's tests that run in simulated time.
func SimulatedTests(dir string) ([]string, error) { return testsThatUse(dir, "synctest.Test") }

// PropertyTests lists a package's tests whose input the order decides.
func PropertyTests(dir string) ([]string, error) { return testsThatUse(dir, "rapid.Check") }

// testsThatUse follows calls within the package.
func testsThatUse(dir, function string) ([]string, error) {
	users, err := usersIn(dir)
	reached := map[string]bool{}
	for pending := slices.Clone(users[function]); len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !reached[name] {
			reached[name] = true
			pending = slices.Concat(pending, users[name], users[filepath.Base(dir)+"."+name])
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(reached)), func(name string) bool {
		return !strings.HasPrefix(name, "Test") && !strings.HasPrefix(name, "Fuzz")
	}), err
}

// usersIn maps f, package.F and .method to those that call it. It knows no types, so it leaves out a method whose name
// could be another's.
func usersIn(dir string) (map[string][]string, error) {
	names, err := fs.Glob(os.DirFS(dir), "*.go")
	if err != nil {
		return nil, err
	}
	users, isDeclared, isAmbiguous := map[string][]string{}, map[string]bool{}, map[string]bool{}
	for _, name := range names {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			user, ok := declaration.(*ast.FuncDecl)
			if !ok {
				continue
			}
			name := user.Name.Name
			if user.Recv != nil {
				name = "." + name
				isAmbiguous[name] = user.Name.IsExported() || isDeclared[name]
				isDeclared[name] = true
			}
			for _, used := range callsIn(user) {
				users[used] = append(users[used], name)
			}
		}
	}
	maps.DeleteFunc(users, func(used string, _ []string) bool { return isAmbiguous[used] })
	return users, nil
}

func callsIn(function *ast.FuncDecl) (names []string) {
	for node := range ast.Preorder(function) {
		if call, ok := node.(*ast.CallExpr); ok {
			names = append(names, types.ExprString(call.Fun))
			if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
				names = append(names, "."+selector.Sel.Name)
			}
		}
	}
	return names
}
