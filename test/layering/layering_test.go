// Package layering checks the imports of all packages against the table in docs/architecture.md.
package layering

import (
	"fmt"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/dalmora-pay/retrace/"

// getComponent returns the name under which the table lists a path that is relative to the module.
func getComponent(path string) string {
	component, _, _ := strings.Cut(strings.TrimPrefix(path, "internal/"), "/")
	return component
}

// readRowIndexes returns the table row of each component.
func readRowIndexes(t *testing.T, root fs.FS) map[string]int {
	page, err := fs.ReadFile(root, "docs/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "## Packages")
	rowIndexes := map[string]int{}
	for index, row := range regexp.MustCompile("(?m)^\\| `(.*?)` \\|").FindAllStringSubmatch(section, -1) {
		for component := range strings.SplitSeq(row[1], "`, `") {
			rowIndexes[component] = index
		}
	}
	return rowIndexes
}

func TestImportsPointDownward(t *testing.T) {
	const rootPath = "../.."
	root := os.DirFS(rootPath)
	rowIndexes := readRowIndexes(t, root)
	checkFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		importer := getComponent(path)
		if _, isListed := rowIndexes[importer]; !isListed {
			return fmt.Errorf("the table in docs/architecture.md does not list %q", importer)
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(rootPath, path), nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, spec := range file.Imports {
			importPath, isLocal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix)
			imported := getComponent(importPath)
			if isLocal && (rowIndexes[imported] < rowIndexes[importer] || importer == "agent" && imported == "coordinator") {
				t.Errorf("%s must not import %s", path, importPath)
			}
		}
		return nil
	}
	for _, directory := range []string{"client", "internal", "sdk"} {
		require.NoError(t, fs.WalkDir(root, directory, checkFile))
	}
}
