// Package testserver runs third-party servers on loopback for tests. .ci/install-test-servers installs them.
package testserver

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// findFreePorts returns distinct loopback ports, in decimal.
func findFreePorts(t testing.TB, count int) []string {
	t.Helper()
	ports := make([]string, count)
	for index := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		ports[index] = strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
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
