package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
)

// method describes one method of the IndexService to the templates.
type method struct {
	Name string
	// Comment is that of index.proto, as a Go comment that starts with Name.
	Comment string
	// Fields has the Go names of the request's fields.
	Fields map[string]bool
}

// IsMutation reports whether the method is evaluated through the cell's log.
func (m method) IsMutation() bool { return m.Fields["RequestId"] }

// parseMethods reads buf's output as text. Importing it would fail while envelope.go is out of date.
func parseMethods(rootDirectory string) (methods []method, _ error) {
	types, err := parseTypes(filepath.Join(rootDirectory, "api/cellindex/v1/*.pb.go"))
	if err != nil {
		return nil, err
	}
	service, found := types["IndexServiceClient"].(*ast.InterfaceType)
	if !found {
		return nil, fmt.Errorf("found no IndexServiceClient in %q, expected the repository's root", rootDirectory)
	}
	for _, declaration := range service.Methods.List {
		name, text := declaration.Names[0].Name, strings.TrimSpace(declaration.Doc.Text())
		request, found := types[name+"Request"].(*ast.StructType)
		if !found || text == "" {
			return nil, fmt.Errorf("method %s needs a comment and a message named %[1]sRequest", name)
		}
		parsed := method{
			Name:    name,
			Comment: "// " + name + " " + strings.ToLower(text[:1]) + strings.ReplaceAll(text[1:], "\n", "\n// "),
			Fields:  make(map[string]bool),
		}
		for _, field := range request.Fields.List {
			parsed.Fields[field.Names[0].Name] = true
		}
		methods = append(methods, parsed)
	}
	return methods, nil
}

// parseTypes returns the type declarations of the files that match pattern, by name.
func parseTypes(pattern string) (map[string]ast.Expr, error) {
	paths, err := filepath.Glob(pattern)
	if err != nil {
		return nil, err
	}
	types := make(map[string]ast.Expr)
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for node := range ast.Preorder(file) {
			if declaration, isType := node.(*ast.TypeSpec); isType {
				types[declaration.Name.Name] = declaration.Type
			}
		}
	}
	return types, nil
}
