package testutil

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReleaseCommit is the release that wrote version 1 of every format.
const ReleaseCommit = "a31326ff66da7c5c60fb700775f2b796ea5cefaf"

// SecondReleaseCommit is the release that added erasure coding, deletion and backups.
const SecondReleaseCommit = "2ede81872a91f58b767dd0263ed52c596abf0b96"

// ThirdReleaseCommit is the release with version 3 of the agent protocol and the shard snapshot.
const ThirdReleaseCommit = "f6c4e165735e53966c78d0bb7401c80013f267cd"

// FourthReleaseCommit is the last release with version 3 of the agent protocol.
const FourthReleaseCommit = "f4a6dafb89fcdc614a08f0bf3029d7a9dbd69175"

// FifthReleaseCommit is the first release with the coverage log and with deferral.
const FifthReleaseCommit = "06ffaf852f5ebc792a088a9bfff5e4c0553f96e7"

// Release is the source tree and the executable of a commit. All tests share them and must not modify them.
type Release struct {
	SourceDirectory string
	Binary          string // Path of the retrace executable.
}

// GetRelease is GetReleaseAt for ReleaseCommit.
func GetRelease(t testing.TB) Release { return GetReleaseAt(t, ReleaseCommit) }

// GetReleaseAt extracts commit from the git history and builds it. The result stays in the user's cache directory.
func GetReleaseAt(t testing.TB, commit string) Release {
	t.Helper()
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	directory := filepath.Join(cacheDirectory, "retrace-releases", commit)
	release := Release{SourceDirectory: filepath.Join(directory, "source"), Binary: filepath.Join(directory, "retrace")}
	require.NoError(t, os.MkdirAll(release.SourceDirectory, 0o755))
	lock, err := os.Open(directory)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	if _, err := os.Stat(release.Binary); err == nil {
		return release
	}
	extractRelease(t, commit, release.SourceDirectory)
	buildPackage(t, release.SourceDirectory, "./cmd/retrace", release.Binary+".partial")
	require.NoError(t, os.Rename(release.Binary+".partial", release.Binary))
	return release
}

// BuildWithRelease is BuildWithReleaseAt for ReleaseCommit.
func BuildWithRelease(t testing.TB, programDirectory string) string {
	t.Helper()
	return BuildWithReleaseAt(t, ReleaseCommit, programDirectory)
}

// BuildWithReleaseAt compiles the main package in programDirectory, usually under testdata, as a part of the module of
// commit. The program can import the release's internal packages. It returns the path of the executable.
func BuildWithReleaseAt(t testing.TB, commit, programDirectory string) string {
	t.Helper()
	moduleDirectory, binary := t.TempDir(), filepath.Join(t.TempDir(), filepath.Base(programDirectory))
	extractRelease(t, commit, moduleDirectory)
	require.NoError(t, os.CopyFS(filepath.Join(moduleDirectory, "cmd", "program"), os.DirFS(programDirectory)))
	buildPackage(t, moduleDirectory, "./cmd/program", binary)
	return binary
}

func extractRelease(t testing.TB, commit, directory string) {
	t.Helper()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"`
	output, err := exec.Command("bash", "-o", "pipefail", "-c", script, "extract", commit, directory).CombinedOutput()
	require.NoError(t, err, "extract commit %s, which needs a clone with its history: %s", commit, output)
}

// buildPackage uses -trimpath so that the build cache serves every copy of the module.
func buildPackage(t testing.TB, moduleDirectory, packagePath, binary string) {
	t.Helper()
	command := exec.Command("go", "build", "-race=false", "-trimpath", "-buildvcs=false", "-o", binary, packagePath)
	command.Dir = moduleDirectory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "build %s in %s: %s", packagePath, moduleDirectory, output)
}

// BuildProgram compiles the main package in programDirectory with the current source, and returns the path of the executable.
func BuildProgram(t testing.TB, programDirectory string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), filepath.Base(programDirectory))
	buildPackage(t, programDirectory, ".", binary)
	return binary
}
