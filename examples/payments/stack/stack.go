// Package stack installs and runs the services and servers of the payment example, for its command and for tests.
package stack

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// ServiceNames lists the services in the order of a payment.
var ServiceNames = []string{"checkout", "risk", "ledger", "authorizer", "receipts"}

// Service is one service of the example. StartService applies changes to its fields.
type Service struct {
	Name      string
	Language  Language // Empty for Go.
	Port      int
	Tracing   Tracing
	Agent     *localcluster.Node
	Variables []string           // Added to the environment, as NAME=VALUE.
	Process   *localcluster.Node // The leader of a process group.
}

// Stack is the running example.
type Stack struct {
	ProxyURL          string
	Services          map[string]*Service
	CardNetworkHeader atomic.Pointer[http.Header] // Of the latest request to the third party.

	directory       string
	binaryDirectory string
	applications    map[Language]string // Installed directories.
	variables       []string

	mutex    sync.Mutex
	cleanups []func()
}

// Start runs each of ServiceNames on the agent of cluster with the same index. binaryDirectory holds the output of
// BuildGoPrograms. ctx bounds only the start.
func Start(ctx context.Context, repository, binaryDirectory string, cluster *localcluster.Cluster, tracing Tracing) (*Stack, error) {
	directory, err := os.MkdirTemp("", "retrace-payments-")
	if err != nil {
		return nil, err
	}
	s := &Stack{directory: directory, binaryDirectory: binaryDirectory,
		Services: map[string]*Service{}, applications: map[Language]string{}}
	s.addCleanup(func() { _ = os.RemoveAll(directory) })
	if err := s.startComponents(ctx, repository, cluster, tracing); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Stack) startComponents(ctx context.Context, repository string, cluster *localcluster.Cluster, tracing Tracing) error {
	err := runCommand(ctx, repository, filepath.Join(s.binaryDirectory, "retrace"),
		"admin", "settings", "set", "examples/payments/settings.yaml", "--url", cluster.Coordinators[0].APIURL)
	if err != nil {
		return err
	}
	const serverPortCount = 6
	ports, release, err := localcluster.ReservePorts(serverPortCount + len(ServiceNames))
	if err != nil {
		return err
	}
	s.addCleanup(release)
	proxyPort, databasePort, cardNetworkPort, brokerPort := ports[0], ports[1], ports[2], ports[3]
	s.ProxyURL = "http://" + formatAddress(proxyPort)
	s.variables = []string{"PROXY_URL=" + s.ProxyURL, "BROKER_URL=amqp://" + formatAddress(brokerPort),
		"DATABASE_URL=postgres://payments@" + formatAddress(databasePort) + "/postgres", fmt.Sprint("CARD_NETWORK_URL=http://localhost:", cardNetworkPort)}
	for index, language := range []Language{Java, Python, "", Node, Node} {
		name := ServiceNames[index]
		s.Services[name] = &Service{Name: name, Language: language, Port: ports[serverPortCount+index], Tracing: tracing, Agent: cluster.Agents[index]}
	}

	var group errgroup.Group
	group.Go(func() error { return s.startNginx(ctx, proxyPort) })
	group.Go(func() error { return s.startPostgres(ctx, databasePort) })
	group.Go(func() error { return s.startCardNetwork(cardNetworkPort) })
	group.Go(func() error { return s.startRabbitMQ(ctx, brokerPort, ports[4], ports[5]) })
	for language, name := range map[Language]string{Java: "checkout", Python: "risk", Node: "authorizer"} {
		group.Go(func() error {
			directory, err := Install(ctx, repository, language, "examples/payments/"+name)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.applications[language] = directory
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, service := range s.Services {
		group.Go(func() error { return s.StartService(ctx, service) })
	}
	return group.Wait()
}

// StartService starts a service that is not running, and waits until it listens.
func (s *Stack) StartService(ctx context.Context, service *Service) (err error) {
	command := []string{filepath.Join(s.binaryDirectory, "ledger")}
	if directory, found := s.applications[service.Language]; found {
		arguments := map[Language][]string{
			Java: {"-Dsun.net.httpserver.nodelay=true", "example.Checkout"},
			Python: {"-m", "gunicorn", "--chdir", directory, "--bind", formatAddress(service.Port),
				"--preload", "--workers=2", "--worker-class=asgi", "--keep-alive=120", "--no-control-socket", "risk:app"},
			Node: {filepath.Join(directory, service.Name+".js")},
		}
		command = BuildCommand(service.Language, service.Tracing, directory, service.Agent.HTTPURL, arguments[service.Language]...)
	}
	variables := []string{"OTEL_SERVICE_NAME=" + service.Name, "RETRACE_SOCKET=" + service.Agent.SocketPath, fmt.Sprint("PORT=", service.Port)}
	if service.Tracing == Plugin {
		variables = append(variables, "OTEL_TRACES_EXPORTER=none") // The example has no second back end.
	}
	service.Process, err = s.startProcess(ctx, service.Name, service.Port, slices.Concat(s.variables, variables, service.Variables, command)...)
	return err
}

// startProcess runs env(1) with arguments until Close, and waits until port accepts connections.
func (s *Stack) startProcess(ctx context.Context, name string, port int, arguments ...string) (*localcluster.Node, error) {
	process := &localcluster.Node{Name: name, Command: append([]string{"env"}, arguments...),
		LogPath: filepath.Join(s.directory, name+".log"), Client: client.New("http://"+formatAddress(port), "")}
	if err := process.Start(); err != nil {
		return process, err
	}
	s.addCleanup(process.Stop)
	for process.IsRunning() && wait.Sleep(ctx, 50*time.Millisecond) {
		if connection, err := net.Dial("tcp", formatAddress(port)); err == nil {
			return process, connection.Close()
		}
	}
	return process, errors.Join(ctx.Err(), fmt.Errorf("%s does not listen on port %d:\n%s", name, port, process.ReadLogTail()))
}

// SendPayment posts a payment with a query string and an optional traceparent header, and returns its trace ID and
// HTTP status.
func (s *Stack) SendPayment(ctx context.Context, query, traceParent string) (id client.TraceID, status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.ProxyURL+"/checkout?"+query, nil)
	if err != nil {
		return id, 0, err
	}
	if traceParent != "" {
		request.Header.Set("Traceparent", traceParent)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return id, 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil {
		id, err = model.ParseTraceID(strings.TrimSpace(string(body)))
	}
	return id, response.StatusCode, err
}

func (s *Stack) addCleanup(cleanup func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cleanups = append(s.cleanups, cleanup)
}

// Close stops the processes in the reverse order of their start, and deletes their files.
func (s *Stack) Close() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }
