package stack

import (
	"slices"
)

// Tracing selects the instrumentation of a process.
type Tracing string

// The kinds of instrumentation.
const (
	Plugin   Tracing = "plugin"   // The official auto-instrumentation with Retrace's plug-in.
	Stock    Tracing = "stock"    // The official auto-instrumentation, which exports OTLP to the agent.
	Untraced Tracing = "untraced" // None.
)

// BuildCommand returns the command line that runs java, python or node with arguments in a directory that Install
// returned. It starts with variables, so it is meant for env(1).
func BuildCommand(language Language, tracing Tracing, directory, agentURL string, arguments ...string) []string {
	variables := []string{"RETRACE_AGENT_URL=" + agentURL, "OTEL_EXPORTER_OTLP_ENDPOINT=" + agentURL,
		"OTEL_EXPORTER_OTLP_PROTOCOL=http/protobuf", "OTEL_METRICS_EXPORTER=none", "OTEL_LOGS_EXPORTER=none"}
	var program []string
	switch language {
	case Java:
		program = []string{"java", "-Xmx256m", "-cp", directory + "/target/classes:" + directory + "/target/dependency/*"}
		if tracing != Untraced {
			program = append(program, "-javaagent:"+directory+"/opentelemetry-javaagent.jar")
		}
		if tracing == Plugin {
			program = append(program, "-Dotel.javaagent.extensions="+directory+"/target/dependency/retrace-otel.jar")
		}
	case Python:
		if tracing != Untraced {
			program = append(program, directory+"/venv/bin/opentelemetry-instrument")
		}
		if tracing == Stock {
			variables = append(variables, "OTEL_PYTHON_DISABLED_INSTRUMENTATIONS=retrace")
		}
		program = append(program, directory+"/venv/bin/python")
	case Node:
		// The default detectors would query the metadata services of cloud providers.
		variables = append(variables, "OTEL_NODE_RESOURCE_DETECTORS=env,host,os,process", "NODE_PATH="+directory+"/node_modules")
		program = []string{"node"}
		if tracing == Plugin {
			program = append(program, "--require", "@dalmora-pay/retrace-otel/register")
		}
		if tracing != Untraced {
			program = append(program, "--require", "@opentelemetry/auto-instrumentations-node/register")
		}
	}
	return slices.Concat(variables, program, arguments)
}
