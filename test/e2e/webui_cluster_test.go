package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestClusterPageFollowsFaults(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("partitions need Linux")
	}
	t.Parallel()
	tab := browser.Start(t)
	cluster := startCluster(t, localcluster.Options{Shards: 3, Partitionable: true})
	viewed := cluster.Coordinators[0]
	waitUntilHealthy := func() {
		tab.WaitUntil(`document.querySelector('main .notice.ok') !== null && document.querySelector('.error, .warning') === null`)
	}
	tab.OpenURL(viewed.APIURL + "/cluster")
	waitUntilHealthy()
	tab.CheckLayout("cluster-empty")
	for range 20 {
		submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "root", id: 1}))
	}
	id := submitCheckoutTrace(t, cluster)
	const hasAllTriggers = `document.querySelector('tr:has([href="/?trigger=test"])').cells[4].textContent >= 20`
	tab.WaitUntil(hasAllTriggers)
	tab.WaitForText("[aria-label=Unresolved] td", "api.acquirer.example")
	tab.CheckLayout("cluster")
	checkOutput(t, "unresolved --url "+cluster.Coordinators[1].APIURL, "api.acquirer.example", "external_destinations", id.String())
	_, err := viewed.Client.UpdateSettings(newWaitContext(t), []byte(`{"external_destinations": ["*.acquirer.example"]}`))
	require.NoError(t, err)
	tab.WaitForText("[aria-label=Unresolved]", "No recent trace")

	tab.SendKeys("[aria-label=Hosts] input", "agent-1")
	tab.SendKeys("[aria-label=Hosts] th button", kb.Enter)
	cluster.Agents[1].Pause()
	tab.WaitForText(".problem", "silent: 1 of 2 (agent-1)")
	tab.WaitUntil(`document.activeElement.matches('[aria-sort] button') && document.querySelectorAll('[aria-label=Hosts] tbody tr').length === 1`)
	cluster.Agents[1].Resume()
	viewed.Pause()
	tab.WaitForText("#connection", "has not answered")
	tab.CheckLayout("cluster-paused")
	viewed.Resume()
	waitUntilHealthy()

	heal, err := cluster.Partition(cluster.Coordinators[2])
	require.NoError(t, err)
	tab.WaitForText(".notice.warning .problem", "cannot reach: 1 of 3 (coordinator-2)")
	heal()
	waitUntilHealthy()

	for _, node := range cluster.Coordinators[1:] {
		node.Kill()
	}
	tab.WaitForText(".notice.error .problem", "without a leader: 3 of 3")
	tab.WaitForText(".notice.error .problem", "(coordinator-1, coordinator-2)")
	tab.WaitUntil(hasAllTriggers)
	tab.WaitForText("[aria-label=Triggers] .footnote", "partial: coordinator-1, coordinator-2 did not answer")
	tab.CheckLayout("cluster-failed")
	for name, path := range map[string]string{"trace-failed": "/traces/" + id.String(), "search-failed": "/"} {
		tab.OpenURL(viewed.APIURL + path)
		tab.WaitForText(".problem", "until each shard has a majority")
		tab.CheckLayout(name)
	}
	// One more attempt must pass, and fail, with no change to the page.
	tab.WaitUntil(`performance.clearResourceTimings(), window.changeCount = 0,
		new MutationObserver(() => changeCount++).observe(document.body, {childList: true, characterData: true, subtree: true}), true`)
	tab.WaitUntil(`performance.getEntriesByType('resource').some(({name}) => name.includes('/api/v1/traces'))`)
	tab.WaitUntil(`changeCount === 0`)
	for _, node := range cluster.Coordinators[1:] {
		require.NoError(t, node.Start())
	}
	tab.WaitForText("main", "POST /checkout")
	tab.OpenURL(viewed.APIURL + "/cluster")
	tab.WaitForText("[aria-label=Triggers] .footnote", "when a coordinator last started")
	checkOutput(t, "status --url "+viewed.APIURL, "The totals may lack triggers before")
}

func TestClusterPageNamesAnExpiredHost(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, CoordinatorFlags: []string{"--host-expiry=5s"}})
	apiURL := cluster.Coordinators[0].APIURL
	tab.OpenURL(apiURL + "/cluster")
	cluster.Agents[1].Kill()
	tab.WaitForText(".problem", "expired without a drain: 1 of 2 (agent-1)")
	tab.WaitForText("[aria-label=Hosts] tbody tr:first-child", "agent-1expired")
	tab.CheckLayout("cluster-expired")
	checkOutput(t, "status --url "+apiURL, "degraded", "expired without a drain: 1 of 2 (agent-1)")
	checkOutput(t, "admin decommission agent-1 --url "+apiURL)
	tab.WaitForText(".notice.ok", "healthy")
}

func TestStatusDoesNotListHostsAsSilentAfterTheCoordinatorsPause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 1, HostNames: localcluster.GetHostNames(6)})
	coordinator := cluster.Coordinators[0]
	cluster.Agents[0].Kill()
	// This also gives the registry time to store the hosts, which a restart needs.
	waitForClusterStatus(t, coordinator, "the killed agent is silent", func(status model.ClusterStatus) bool {
		return len(status.Hosts) == len(cluster.Agents) && !status.Hosts[0].Connected
	})
	for name, interruptCoordinator := range map[string]func(){
		"pause": func() {
			coordinator.Pause()
			time.AfterFunc(4*time.Second, coordinator.Resume) // The request is queued beside the heartbeats.
		},
		"restart": func() {
			coordinator.Kill()
			require.NoError(t, coordinator.Start())
		},
	} {
		interruptCoordinator()
		var output string
		testutil.WaitForSuccess(t, func() (err error) {
			output, err = runRetrace(t, "status", "--url", coordinator.APIURL)
			return err
		})
		require.Contains(t, output, "silent: 1 of 6 (agent-0)", name)
	}
}

// startFailingProxy returns the URL of a reverse proxy that answers 502 to the first request for each of failingPaths.
func startFailingProxy(t *testing.T, target string, failingPaths ...string) string {
	targetURL, err := url.Parse(target)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(targetURL)
	var seenPaths sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isSeen := seenPaths.LoadOrStore(request.URL.Path, true); !isSeen && slices.Contains(failingPaths, request.URL.Path) {
			http.Error(writer, "<html>Bad Gateway</html>", http.StatusBadGateway)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestWebUIPagesUpdateByThemselves(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	cluster := startCluster(t, localcluster.Options{Coordinators: 1})
	proxyURL, id := startFailingProxy(t, cluster.Coordinators[0].APIURL, "/static/table.js", "/api/v1/traces"), newTraceID()
	tab.OpenURL(proxyURL)
	tab.WaitForText(".notice.error", "502")
	tab.WaitForText(".empty", "No stored trace matches")
	submitTrace(t, cluster, buildTraces(newTraceID(), "web", testSpan{name: "first request", id: 1}))
	tab.WaitForText(".trace-link", "first request")

	tab.OpenURL(proxyURL + "/traces/" + id.String())
	tab.WaitForText("h1", "This trace is not stored")
	submitTrace(t, cluster, buildTraces(id, "web", testSpan{name: "second request", id: 1}))
	tab.WaitForText(".row", "second request")
}

func TestClusterPageExplainsAFullDisk(t *testing.T) {
	t.Parallel()
	tab := browser.Start(t)
	coordinator := startCluster(t, localcluster.Options{Coordinators: 1, CoordinatorFlags: []string{"--min-free-disk=100000GB"}}).Coordinators[0]
	tab.OpenURL(coordinator.APIURL + "/cluster")
	tab.WaitForText(".notice.error .problem", "Triggers are refused")
	checkOutput(t, "status --url "+coordinator.APIURL, "failing", "--min-free-disk", "--max-shard-size", "VERSION", "SETTINGS")
	testutil.WaitUntil(t, "a trigger is refused", func() bool {
		return client.HasStatus(coordinator.Client.Trigger(t.Context(), newTraceID(), "slow"), http.StatusTooManyRequests)
	})
	tab.WaitForText("[aria-label=Triggers] td", "slow")
	tab.CheckLayout("cluster-full-disk")
}

func TestWebUIAsksAgainForARejectedToken(t *testing.T) {
	t.Parallel()
	tab, credentials := browser.Start(t), t.TempDir()
	checkOutput(t, "admin credentials "+credentials)
	setReadToken := func(token string) {
		require.NoError(t, os.WriteFile(filepath.Join(credentials, "coordinator", "read.token"), []byte(token), 0o600))
	}
	setReadToken("the-first-read-token")
	tab.OpenURL(startCluster(t, localcluster.Options{Coordinators: 1, CredentialsDirectory: credentials}).Coordinators[0].APIURL + "/cluster")
	tab.SendKeys("[type=password]", "mistyped"+kb.Enter)
	tab.WaitForText("dialog", "The token was rejected")
	tab.CheckLayout("token")
	tab.SendKeys("[type=password]", "the-first-read-token "+kb.Enter)
	tab.WaitForText("main", "The cluster is")
	setReadToken("the-second-read-token")
	tab.WaitForText("dialog", "The token was rejected")
	tab.WaitUntil(`document.querySelector('time').textContent = 'stale', true`)
	tab.SendKeys("[type=password]", "the-second-read-token"+kb.Enter)
	tab.WaitForText("time", ":")

	tab.MarkPage()
	tab.ClickElement(`nav [href="/"]`)
	tab.WaitForText("main", "No stored trace matches")
	tab.ClickElement("#sign-out")
	tab.WaitUntil(`document.querySelector('dialog').open && sessionStorage.length === 0`)
	tab.GoBackToMarkedPage()
	tab.WaitUntil(`document.querySelector('dialog').open && document.querySelector('main').textContent.includes('Loading')`)
}
