package testutil

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExtractFixture unpacks a ZIP archive of files that an earlier release wrote, and returns their temporary directory.
// If the archive is absent and WRITE_FIXTURES=true, it is first created from the files that write leaves in directory.
// An existing archive is never replaced.
func ExtractFixture(t *testing.T, archivePath string, write func(t *testing.T, directory string)) string {
	t.Helper()
	if _, err := os.Stat(archivePath); errors.Is(err, fs.ErrNotExist) && os.Getenv("WRITE_FIXTURES") == "true" {
		directory := t.TempDir()
		write(t, directory)
		var content bytes.Buffer
		archive := zip.NewWriter(&content)
		require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
		require.NoError(t, os.WriteFile(archivePath, content.Bytes(), 0o644))
	}
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}
