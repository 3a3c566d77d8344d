package stack

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing/fstest"
)

// Language is the name of a directory in plugins/.
type Language string

// The languages that have a plug-in.
const (
	Java   Language = "java"
	Python Language = "python"
	Node   Language = "node"
)

// installScripts build the package of the plug-in in ../plugin, and install it with the application's dependencies. Their
// variables select other versions.
var installScripts = map[Language]string{
	Java: `mvn -B -q -f ../plugin install
		mvn -B -q org.apache.maven.plugins:maven-compiler-plugin:3.16.0:compile
		dependency=org.apache.maven.plugins:maven-dependency-plugin:3.11.0
		mvn -B -q $dependency:copy-dependencies $dependency:copy -Dmdep.stripVersion $MAVEN_PROPERTIES \
			-Dartifact=io.opentelemetry.javaagent:opentelemetry-javaagent:${JAVA_AGENT_VERSION:-2.34.0}
		mv target/dependency/opentelemetry-javaagent.jar .`,
	Python: `python3 -m venv venv
		venv/bin/pip wheel --no-deps ../plugin
		venv/bin/pip install ${PIP_REQUIREMENTS:--r requirements.txt} ./*.whl`,
	Node: `npm pack ../plugin
		npm install --no-save --no-audit --no-fund --ignore-scripts $NPM_PACKAGES ./*.tgz`,
}

var generatedNames = []string{"node_modules", "target", "dist", "__pycache__", ".mypy_cache", ".ruff_cache", "dependency-reduced-pom.xml"}

// Install copies the application in sourceDirectory to the user's cache directory, installs the package of the
// plug-in there, and returns the copy's directory. It reuses an installation of the same sources. variables are
// shell assignments for installScripts.
func Install(ctx context.Context, repository string, language Language, sourceDirectory string, variables ...string) (string, error) {
	files, digest := fstest.MapFS{}, sha256.New()
	script := strings.Join(append(variables, installScripts[language]), "\n")
	fmt.Fprint(digest, script)
	for _, source := range [][2]string{{"plugin", filepath.Join("plugins", string(language))}, {"application", sourceDirectory}} {
		tree := os.DirFS(filepath.Join(repository, source[1]))
		err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if isGenerated := slices.Contains(generatedNames, entry.Name()); isGenerated && entry.IsDir() {
				return fs.SkipDir
			} else if isGenerated || entry.IsDir() {
				return nil
			}
			data, err := fs.ReadFile(tree, path)
			files[source[0]+"/"+path] = &fstest.MapFile{Data: data}
			fmt.Fprintf(digest, "%q%q", path, data)
			return err
		})
		if err != nil {
			return "", fmt.Errorf("read %s: %w", source[1], err)
		}
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "retrace-plugins", string(language), fmt.Sprintf("%.8x", digest.Sum(nil)))
	if err := installFiles(ctx, files, script, directory); err != nil {
		return "", fmt.Errorf("install %s: %w", sourceDirectory, err)
	}
	return filepath.Join(directory, "application"), nil
}

func installFiles(ctx context.Context, files fs.FS, script, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	lock, err := os.Open(filepath.Dir(directory))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	markerPath := filepath.Join(directory, "installed")
	if _, err := os.Stat(markerPath); err == nil {
		return nil
	}
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if err := os.CopyFS(directory, files); err != nil {
		return err
	}
	err = runCommand(ctx, filepath.Join(directory, "application"),
		"env", "PIP_DISABLE_PIP_VERSION_CHECK=1", "npm_config_update_notifier=false", "sh", "-ec", script)
	if err != nil {
		return err
	}
	return os.WriteFile(markerPath, nil, 0o644)
}

// BuildGoPrograms writes the executables retrace and ledger to outputDirectory.
func BuildGoPrograms(ctx context.Context, repository, outputDirectory string) error {
	return runCommand(ctx, repository, "go", "build", "-o", outputDirectory, "./cmd/retrace", "./examples/payments/ledger")
}

func runCommand(ctx context.Context, directory string, arguments ...string) error {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w\n%s", arguments, err, output)
	}
	return nil
}
