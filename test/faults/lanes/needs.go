package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
)

// needs is what a test asks of the machine.
type needs uint8

// small tests ask for nothing. They get a narrow lane, beside other small tests only.
const small needs = 0

const (
	// parallel tests call t.Parallel, and so share one process and the whole machine.
	parallel needs = 1 << iota
	// wide tests get half of the machine, since a narrow lane could not carry them.
	wide
	// disk tests write in bulk, which can hold up every sync on the machine for seconds.
	// They get half of the cores, and run last, with the disk to themselves.
	disk
	// quiet tests have little margin for a slow sync. They get half of the cores, and the disk to themselves.
	quiet
	// machine tests run with nothing beside them, on every core.
	machine
)

const directivePrefix = "//lanes:"

var directives = map[string]needs{"wide": wide, "disk": disk, "quiet": quiet, "machine": machine}

var (
	soloPart   = []needs{quiet, disk}
	sharedPart = []needs{small, parallel, wide, machine}
	parts      = map[string][]needs{"solo": soloPart, "shared": sharedPart, "all": slices.Concat(soloPart, sharedPart)}
)

// has reports whether n has any of need.
func (n needs) has(need needs) bool { return n&need != 0 }

// strictest returns the one need that decides where and when a test runs.
func (n needs) strictest() needs {
	for _, need := range []needs{parallel, machine, quiet, disk, wide} {
		if n.has(need) {
			return need
		}
	}
	return small
}

func (n needs) String() string {
	switch {
	case n.has(parallel):
		return "parallel"
	case n.has(machine):
		return "machine"
	case n.has(quiet):
		return "quiet"
	case n.has(disk):
		return "disk"
	case n.has(wide):
		return "wide"
	}
	return "small"
}

// readNeeds returns the needs of each function in a directory's test files. They are
// those that its directives name, and those of everything that it calls.
//
// Calls are matched by name alone. That can only add needs, which costs time and
// weakens no test: one that is wrongly taken for parallel is still run alone by the test program.
func readNeeds(dir string) (map[string]needs, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*_test.go"))
	if err != nil {
		return nil, err
	}
	found, callees := map[string]needs{"Parallel": parallel, parallelSubtest: wide}, map[string][]string{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		for _, decl := range file.Decls {
			if fn, ok := decl.(*ast.FuncDecl); ok {
				declared, err := declaredNeeds(fn)
				if err != nil {
					return nil, fmt.Errorf("%s: %w", path, err)
				}
				found[fn.Name.Name] |= declared
				callees[fn.Name.Name] = append(callees[fn.Name.Name], calledNames(fn)...)
			}
		}
	}
	for grew := true; grew; {
		grew = false
		for caller, names := range callees {
			for _, name := range names {
				grew = grew || found[name]&^found[caller] != 0
				found[caller] |= found[name]
			}
		}
	}
	return found, nil
}

func declaredNeeds(fn *ast.FuncDecl) (declared needs, err error) {
	if fn.Doc == nil {
		return 0, nil
	}
	for _, comment := range fn.Doc.List {
		if word, ok := strings.CutPrefix(comment.Text, directivePrefix); ok {
			if directives[word] == 0 {
				return 0, fmt.Errorf("%s has %q, and the directives are wide, disk, quiet and machine", fn.Name.Name, comment.Text)
			}
			declared |= directives[word]
		}
	}
	return declared, nil
}

// parallelSubtest stands for a call of Parallel in a function literal. That leaves the test
// itself to run alone, with several clusters at once.
const parallelSubtest = "Parallel in a literal"

func calledNames(fn *ast.FuncDecl) (names []string) {
	ast.PreorderStack(fn, nil, func(node ast.Node, around []ast.Node) bool {
		if call, ok := node.(*ast.CallExpr); ok {
			switch callee := call.Fun.(type) {
			case *ast.Ident:
				names = append(names, callee.Name)
			case *ast.SelectorExpr:
				if callee.Sel.Name == "Parallel" && slices.ContainsFunc(around, isLiteral) {
					names = append(names, parallelSubtest)
				} else {
					names = append(names, callee.Sel.Name)
				}
			}
		}
		return true
	})
	return names
}

func isLiteral(node ast.Node) bool {
	_, ok := node.(*ast.FuncLit)
	return ok
}
