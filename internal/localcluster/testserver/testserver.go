// Package testserver runs third-party servers on loopback for tests. .ci/install-test-servers installs them.
package testserver

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// reservePorts returns loopback ports, in decimal, that no other test or outgoing connection takes until the test ends.
func reservePorts(t testing.TB, count int) []string {
	t.Helper()
	numbers, release, err := localcluster.ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	ports := make([]string, count)
	for index, number := range numbers {
		ports[index] = strconv.Itoa(number)
	}
	return ports
}

// startProcess runs a program from PATH until the test ends, in a new directory that has config in the file "config".
// variable, as NAME=VALUE, is added to its otherwise minimal environment.
func startProcess(t testing.TB, program, config, variable string, arguments ...string) {
	t.Helper()
	testutil.RequireProgram(t, program, "run .ci/install-test-servers")
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "config"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	logFile, err := os.Create(filepath.Join(directory, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory, variable}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if exitErr := command.Wait(); t.Failed() {
			output, _ := os.ReadFile(logFile.Name())
			t.Logf("%s ended with %v; end of its output:\n%s", program, exitErr, output[max(0, len(output)-4000):])
		}
	})
}
