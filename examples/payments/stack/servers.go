package stack

import (
	"bytes"
	"context"
	_ "embed" // For nginxTemplate.
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"text/template"
	"time"
)

//go:embed nginx.conf.tmpl
var nginxTemplate string

// Programs lists what the example needs besides Go. FindProgram locates each.
var Programs = []string{"java", "mvn", "python3", "node", "npm", "nginx", "initdb", "postgres", "epmd", "rabbitmq-server"}

// FindProgram returns the path of a server that Debian installs outside PATH or behind a wrapper, or else name.
func FindProgram(name string) string {
	for _, directory := range []string{"/usr/lib/rabbitmq/bin", "/usr/lib/postgresql/*/bin", "/usr/sbin"} {
		if paths, _ := filepath.Glob(filepath.Join(directory, name)); len(paths) > 0 {
			return paths[0]
		}
	}
	return name
}

// CheckPrograms returns an error that names the missing Programs.
func CheckPrograms() error {
	missing := slices.DeleteFunc(slices.Clone(Programs), func(name string) bool {
		_, err := exec.LookPath(FindProgram(name))
		return err == nil
	})
	if len(missing) > 0 {
		return fmt.Errorf("the programs %q are not installed; examples/README.md lists their packages", missing)
	}
	return nil
}

func (s *Stack) startNginx(ctx context.Context, port int) error {
	var config bytes.Buffer
	if err := template.Must(template.New("").Parse(nginxTemplate)).Execute(&config, map[string]any{"Port": port, "Services": s.Services}); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(s.directory, "nginx")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, "nginx.conf"), config.Bytes(), 0o600); err != nil {
		return err
	}
	_, err = s.startProcess(ctx, "nginx", port, FindProgram("nginx"), "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	return err
}

func (s *Stack) startPostgres(ctx context.Context, port int) error {
	directory, err := os.MkdirTemp(s.directory, "postgres")
	if err != nil {
		return err
	}
	const script = `"$1" --no-sync --auth=trust --username=payments --no-locale
		echo 'CREATE TABLE events (kind text, detail text)' | "$2" --single -F postgres
		exec "$2" -F -h 127.0.0.1 -p "$3" -k ''`
	command := []string{"sh", "-ec", `cd "$PGDATA"; ` + script, "sh", FindProgram("initdb"), FindProgram("postgres"), strconv.Itoa(port)}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		command = slices.Concat([]string{"setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups", "--pdeathsig=QUIT"}, command)
		if err := runCommand(ctx, directory, "sh", "-ec", "chown nobody .; chmod o+x .."); err != nil {
			return err
		}
	}
	_, err = s.startProcess(ctx, "postgres", port, append([]string{"PGDATA=" + directory}, command...)...)
	return err
}

func (s *Stack) startRabbitMQ(ctx context.Context, port, mapperPort, distributionPort int) error {
	mapperVariable := fmt.Sprint("ERL_EPMD_PORT=", mapperPort)
	if _, err := s.startProcess(ctx, "epmd", mapperPort, mapperVariable, "epmd", "-address", "127.0.0.1"); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(s.directory, "rabbitmq")
	if err != nil {
		return err
	}
	_, err = s.startProcess(ctx, "rabbitmq", port, mapperVariable, "HOME="+directory,
		"RUNNING_UNDER_SYSTEMD=true", // The script then replaces itself with the server.
		"RABBITMQ_NODENAME=payments@localhost", "RABBITMQ_NODE_IP_ADDRESS=127.0.0.1",
		fmt.Sprint("RABBITMQ_NODE_PORT=", port), fmt.Sprint("RABBITMQ_DIST_PORT=", distributionPort),
		"RABBITMQ_MNESIA_BASE="+directory, "RABBITMQ_LOG_BASE="+directory, "RABBITMQ_LOGS=-",
		"RABBITMQ_CONFIG_FILE="+directory+"/rabbitmq", "RABBITMQ_ENABLED_PLUGINS_FILE="+directory+"/plugins",
		"RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 2:2 -start_epmd false -kernel inet_dist_use_interface {127,0,0,1}",
		FindProgram("rabbitmq-server"))
	return err
}

// startCardNetwork serves the untraced third party.
func (s *Stack) startCardNetwork(port int) error {
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.CardNetworkHeader.Store(&request.Header)
		if request.FormValue("card") == "declined" {
			writer.WriteHeader(http.StatusPaymentRequired)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	s.addCleanup(func() { _ = server.Close() })
	return nil
}
