// Package kubernetes installs the Helm chart into a real control plane.
package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const chartDirectory = "../../deploy/helm/retrace"

type cluster struct {
	testserver.Kubernetes
	t *testing.T
}

func (c cluster) runKubectl(input string, arguments ...string) string {
	c.t.Helper()
	output, err := c.RunClient(c.t, input, "kubectl", arguments...)
	require.NoError(c.t, err)
	return output
}

func (c cluster) createNamespace(name, level string) {
	c.t.Helper()
	c.runKubectl(fmt.Sprintf(`{"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": %q, "labels": {"pod-security.kubernetes.io/enforce": %q}}}`,
		name, level), "create", "--filename=-")
	c.waitForOutput("default", name, "serviceaccount/default", "{.metadata.name}")
}

// installChart installs or upgrades the release "retrace". values is YAML.
func (c cluster) installChart(chart, namespace, values string, flags ...string) error {
	_, err := c.RunClient(c.t, values, "helm", append([]string{"upgrade", "--install", "retrace", chart, "--namespace", namespace, "--values=-"}, flags...)...)
	return err
}

func (c cluster) getField(namespace, object, path string) string {
	c.t.Helper()
	return c.runKubectl("", "get", "--namespace", namespace, object, "--output=jsonpath="+path)
}

func (c cluster) waitForOutput(expected, namespace, object, path string) {
	c.t.Helper()
	testutil.WaitForSuccess(c.t, func() error {
		actual, err := c.RunClient(c.t, "", "kubectl", "get", "--namespace", namespace, object, "--output=jsonpath="+path)
		if err != nil || actual == expected {
			return err
		}
		events := c.runKubectl("", "get", "events", "--namespace", namespace)
		return fmt.Errorf("%s of %s is %q, expected %q; events:\n%s", path, object, actual, expected, events)
	})
}

func TestChart(t *testing.T) {
	controlPlane := testserver.StartKubernetes(t)
	for name, pool := range map[string]string{"node-0": "services", "node-1": "services", "node-2": "other"} {
		node := fmt.Sprintf(`{"apiVersion": "v1", "kind": "Node", "metadata": {"name": %q, "labels": {"pool": %q}}}`, name, pool)
		cluster{controlPlane, t}.runKubectl(node, "create", "--filename=-")
	}
	for name, check := range map[string]func(cluster){
		"forbidden pods": checkForbiddenPods, "unknown values": checkUnknownValues, "pod values": checkPodValues,
		"client pods": checkClientPods, "coordinator count": checkCoordinatorCount, "upgrade": checkUpgradeFromRelease,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(cluster{controlPlane, t})
		})
	}
}

func checkForbiddenPods(c cluster) {
	for _, level := range []string{"baseline", "restricted"} {
		c.createNamespace(level, level)
		require.ErrorContains(c.t, c.installChart(chartDirectory, level, ""), "set agent.namespace")
		require.ErrorContains(c.t, c.installChart(chartDirectory, level, "{agent: {enabled: false}, coordinator: {marksOnHost: true}}"), "remove coordinator.marksOnHost")
		require.Empty(c.t, c.getField(level, "statefulsets,daemonsets,configmaps", "{.items[*].metadata.name}"))

		require.NoError(c.t, c.installChart(chartDirectory, level, "agent: {enabled: false}"))
		c.waitForOutput("coordinator coordinator coordinator", level, "pods", "{.items[*].spec.containers[0].args[0]}")
	}
}

func checkUnknownValues(c cluster) {
	c.createNamespace("unknown", "privileged")
	for values, expected := range map[string]string{
		"nodeSelector: {pool: a}":                                  "nodeSelector",
		"image: {tags: a}":                                         "tags",
		"agent: {nodeselector: {pool: a}}":                         "nodeselector",
		"agent: {rules: {name: a}}":                                "name",
		"agent: {podLabels: {app.kubernetes.io/name: a}}":          "podLabels",
		"agent: {serviceAccount: {annotations: {role: a}}}":        "serviceAccount.create",
		"coordinator: {storage: {class: a}}":                       "class",
		"coordinator: {tolerations: [{keys: a}]}":                  "keys",
		"coordinator: {serviceAccount: {create: true, names: ab}}": "names",
	} {
		err := c.installChart(chartDirectory, "unknown", values)
		require.Error(c.t, err, values)
		_, message, _ := strings.Cut(err.Error(), "Error:")
		require.Contains(c.t, message, expected, values)
	}
}

func checkPodValues(c cluster) {
	c.createNamespace("values", "restricted")
	c.createNamespace("values-agents", "privileged")
	c.runKubectl("", "create", "serviceaccount", "existing", "--namespace=values-agents")
	c.runKubectl("", "create", "priorityclass", "tracing", "--value=1000")
	require.NoError(c.t, c.installChart(chartDirectory, "values", `
coordinator:
  replicas: 1
  <<: &common
    nodeSelector: {pool: services}
    tolerations: [{key: dedicated, operator: Exists}, {key: node.kubernetes.io/not-ready, operator: Exists}]
    affinity: {podAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: rack}]}}
    priorityClassName: tracing
    annotations: {owner: platform}
    podAnnotations: {scrape: "true"}
    podLabels: {team: payments}
    envFrom: [{secretRef: {name: extra}}]
  serviceAccount: {create: true, annotations: {role: writer}}
agent:
  <<: *common
  namespace: values-agents
  serviceAccount: {name: existing}
`))
	const (
		podFields = `{range .items[*]}{.spec.nodeSelector.pool} {.spec.tolerations[0].key} {.spec.affinity.podAffinity..topologyKey} {.spec.priority} ` +
			`{.metadata.annotations.scrape} {.metadata.labels.team} {..envFrom[0].secretRef.name} {.spec.serviceAccountName};{end}`
		expected = "services dedicated rack 1000 true payments extra "
	)
	c.waitForOutput(expected+"retrace-coordinator;", "values", "pods", podFields)
	c.waitForOutput(strings.Repeat(expected+"existing;", 2), "values-agents", "pods", podFields) // The third node is in another pool.
	require.Equal(c.t, "kubernetes.io/hostname", c.getField("values", "pod/retrace-coordinator-0", "{.spec.affinity.podAntiAffinity..topologyKey}"))
	require.Equal(c.t, "writer", c.getField("values", "serviceaccount/retrace-coordinator", "{.metadata.annotations.role}"))
	require.Equal(c.t, "platform", c.getField("values", "statefulset/retrace-coordinator", "{.metadata.annotations.owner}"))
	require.Equal(c.t, "platform", c.getField("values-agents", "daemonset/retrace-agent", "{.metadata.annotations.owner}"))
	require.Equal(c.t, "retrace-coordinator-0.retrace-cluster.values.svc:7481", c.getField("values-agents", "configmap/retrace-settings", "{.data.peers}"))
}

// checkClientPods creates the pod of the manual.
func checkClientPods(c cluster) {
	manual, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(c.t, err)
	_, pod, found := strings.Cut(string(manual), "```yaml\napiVersion: v1\nkind: Pod\n")
	require.True(c.t, found)
	pod, _, _ = strings.Cut("apiVersion: v1\nkind: Pod\n"+pod, "```")

	c.createNamespace("clients", "privileged")
	c.createNamespace("shop", "baseline")
	c.createNamespace("payments", "baseline")
	require.NoError(c.t, c.installChart(chartDirectory, "clients", "agent: {clientNamespaces: [shop, payments]}"))
	socketDirectory := c.getField("clients", "daemonset/retrace-agent", `{..volumes[?(@.name=="socket")].hostPath.path}`)
	for _, namespace := range []string{"shop", "payments"} {
		c.runKubectl(pod, "create", "--namespace", namespace, "--filename=-")
		claim := "persistentvolumeclaim/" + c.getField(namespace, "pods", "{..persistentVolumeClaim.claimName}")
		c.waitForOutput("Bound", namespace, claim, "{.status.phase}")
		volume := "persistentvolume/" + c.getField(namespace, claim, "{.spec.volumeName}")
		require.Equal(c.t, socketDirectory, c.getField(namespace, volume, "{.spec.hostPath.path}{.spec.nodeAffinity}"))
	}
	require.NoError(c.t, c.installChart(chartDirectory, "clients", "agent: {clientNamespaces: [shop, payments], updateBatch: 1}"), "upgrade with bound claims")
}

func checkCoordinatorCount(c cluster) {
	getTemplates := func() string { return c.getField("count", "daemonsets,statefulsets", "{.items[*].spec.template}") }
	c.createNamespace("count", "privileged")
	require.NoError(c.t, c.installChart(chartDirectory, "count", ""))
	expected := getTemplates()
	require.NoError(c.t, c.installChart(chartDirectory, "count", "coordinator: {replicas: 5}"))
	c.waitForOutput("5", "count", "statefulset/retrace-coordinator", "{.status.replicas}")
	require.Equal(c.t, expected, getTemplates())
	require.Contains(c.t, c.getField("count", "configmap/retrace-settings", "{.data.peers}"), "retrace-coordinator-4.")

	require.NoError(c.t, c.installChart(chartDirectory, "count", "agent: {settings: {buffer-size: 2GB}}"))
	require.NotEqual(c.t, expected, getTemplates(), "a new setting must replace the agents")
}

func checkUpgradeFromRelease(c cluster) {
	releasedChart := filepath.Join(testutil.GetReleaseAt(c.t, testutil.FourthReleaseCommit).SourceDirectory, "deploy/helm/retrace")
	c.createNamespace("upgrade", "privileged")
	require.NoError(c.t, c.installChart(releasedChart, "upgrade", "coordinator: {settings: {retention: 72h}}"))
	require.NoError(c.t, c.installChart(chartDirectory, "upgrade", "image: {tag: next}", "--reuse-values"))
	require.Equal(c.t, "retrace:next retrace:next", c.getField("upgrade", "daemonsets,statefulsets", "{.items[*].spec.template..image}"))
	require.Contains(c.t, c.getField("upgrade", "configmap/retrace-settings", `{.data.coordinator\.yaml}`), "72h")
}
