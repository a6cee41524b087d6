package replicas

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

// Replica once had 212 methods, and other packages set its elections' fields. A new job gets a part of its own.
func TestLeadershipStaysOutOfReplica(t *testing.T) {
	names, _ := filepath.Glob("*.go") // The pattern is well formed.
	methods := 0
	for _, name := range names {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil && types.ExprString(f.Recv.List[0].Type) == "*Replica" {
				methods++
			}
		}
	}
	if methods == 0 || methods >= 80 {
		t.Errorf("Replica has %d methods", methods)
	}
	stored := []string{"Self", "Closed", "State", "Cursor", "Written", "Shared", "Group", "Upkeep", "Durable", "Births", "Void"}
	for field := range reflect.TypeFor[Replica]().Fields() {
		if field.IsExported() && !slices.Contains(stored, field.Name) {
			t.Errorf("Replica exports %s", field.Name)
		}
	}
}
