package e2e

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The steps are those of docs/operations.md.
func TestCertificatesRotateUnderLoad(t *testing.T) {
	t.Parallel()
	live, next := t.TempDir(), t.TempDir()
	for directory, validDays := range map[string]string{live: "1", next: "2"} {
		_, err := runRetrace(t, "admin", "credentials", directory, "--valid-days", validDays)
		require.NoError(t, err)
	}
	cluster := startCluster(t, localcluster.Options{Shards: 3, CredentialsDirectory: live, BufferBytes: 64e6})
	verify := startStrictWorkload(t, cluster)
	installFile := func(name string, sourceDirectories ...string) {
		for _, role := range []string{"agent", "coordinator"} {
			var content []byte
			for _, directory := range sourceDirectories {
				part, err := os.ReadFile(filepath.Join(directory, role, name))
				require.NoError(t, err)
				content = append(content, part...)
			}
			require.NoError(t, os.WriteFile(filepath.Join(live, role, name), content, 0o600))
		}
		for _, node := range cluster.Coordinators {
			pid := node.GetPID()
			require.NotZero(t, pid, "%s has exited", node.Name)
			require.NoError(t, syscall.Kill(pid, syscall.SIGHUP))
		}
	}
	installFile("ca.crt", live, next)
	installFile("tls.crt", next) // The key does not match yet.
	installFile("tls.key", next)
	for _, node := range slices.Concat(cluster.Coordinators, cluster.Agents) {
		directory := filepath.Join(next, node.Command[1])
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key"))
		require.NoError(t, err)
		expected := fmt.Sprintf("retrace_certificate_expiry_timestamp_seconds %g", float64(certificate.Leaf.NotAfter.Unix()))
		testutil.WaitForSuccess(t, func() error { return checkMetricLine(t, node, cluster.AdminToken, expected) })
	}
	installFile("ca.crt", next)
	// These two trust only the new authority, and must connect to nodes that started with only the old one.
	restartNodes(t, retraceBinary, cluster.Coordinators[1])
	require.NoError(t, cluster.Agents[0].Upgrade(newWaitContext(t)))
	require.NoError(t, localcluster.WaitUntilReady(newWaitContext(t), cluster.Agents...))
	verify()
}
