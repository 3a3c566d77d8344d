package filesystem

import (
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestFallbackIsPrivateAndNotASymbolicLink(t *testing.T) {
	root := t.TempDir()
	t.Setenv("TMPDIR", root)
	path, err := CreateTmpfsDirectory("test", math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || filepath.Dir(path) != root || info.Mode().Perm() != 0o700 {
		t.Fatalf("directory %s has status %v (%v), expected mode 0700 under %s", path, info, err, root)
	}
	if os.Remove(path) != nil || os.Symlink(root, path) != nil {
		t.Fatal("cannot replace the directory with a link")
	}
	if _, err := CreateTmpfsDirectory("test", math.MaxInt64); err == nil {
		t.Fatal("a symbolic link was accepted")
	}
}
