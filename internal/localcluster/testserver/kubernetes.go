package testserver

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

const kubeconfigFormat = `
apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: "https://127.0.0.1:%s", insecure-skip-tls-verify: true}}]
users: [{name: test, user: {token: %s}}]
contexts: [{name: test, context: {cluster: test, user: test}}]
`

// Kubernetes is a control plane with no scheduler and no kubelet. It admits pods and binds volumes, but runs no container.
type Kubernetes struct{ directory string }

// StartKubernetes runs etcd, the API server and the controllers of workloads and volumes. It returns once the API is ready.
func StartKubernetes(t testing.TB) Kubernetes {
	t.Helper()
	ports, token, k := reservePorts(t, 3), rand.Text(), Kubernetes{t.TempDir()}
	kubeconfig := fmt.Sprintf(kubeconfigFormat, ports[2], token)
	require.NoError(t, os.WriteFile(filepath.Join(k.directory, "kubeconfig"), []byte(kubeconfig), 0o600))
	keyPath := writeSigningKey(t, k.directory)
	const variable = "GOMAXPROCS=4"
	clientURL, peerURL := "http://127.0.0.1:"+ports[0], "http://127.0.0.1:"+ports[1]
	startProcess(t, "etcd", "", variable, "--unsafe-no-fsync", "--listen-client-urls="+clientURL, "--advertise-client-urls="+clientURL,
		"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
	startProcess(t, "kube-apiserver", token+",admin,admin,system:masters", variable, "--token-auth-file=config", "--authorization-mode=RBAC",
		"--etcd-servers="+clientURL, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port="+ports[2], "--cert-dir=.",
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=192.0.2.0/24", "--allow-privileged",
		"--service-account-issuer=test", "--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath)
	testutil.WaitForSuccess(t, func() error {
		_, err := k.RunClient(t, "", "kubectl", "get", "--raw=/readyz")
		return err
	})
	startProcess(t, "kube-controller-manager", kubeconfig, variable, "--kubeconfig=config", "--leader-elect=false", "--secure-port=0",
		"--controllers=daemonset,statefulset,serviceaccount,persistentvolume-binder", "--flex-volume-plugin-dir=plugins")
	return k
}

func writeSigningKey(t testing.TB, directory string) (path string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	encoded, err := x509.MarshalECPrivateKey(key)
	require.NoError(t, err)
	path = filepath.Join(directory, "signing.key")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}), 0o600))
	return path
}

// RunClient runs kubectl or helm with input, and returns its standard output. It can reach no other cluster, because it gets none
// of the user's configuration. The error includes its standard error.
func (k Kubernetes) RunClient(t testing.TB, input, program string, arguments ...string) (string, error) {
	t.Helper()
	command := exec.CommandContext(t.Context(), testutil.RequireProgram(t, program, "run .ci/install-test-servers"), arguments...)
	var errorOutput strings.Builder
	command.Env = []string{"HOME=" + k.directory, "KUBECONFIG=" + filepath.Join(k.directory, "kubeconfig")}
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %q: %w: %s", program, arguments, err, &errorOutput)
	}
	return string(output), nil
}
