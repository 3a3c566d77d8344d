package fieldcodec

import (
	"bytes"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// dictionary holds attribute keys and scope names of OpenTelemetry's semantic conventions and instrumentations, and
// prefixes of them. It is part of the stored format.
var dictionary = [128]string{
	"", "service.name", "service.version", "service.namespace", "service.instance.id", "deployment.environment",
	"deployment.environment.name", "telemetry.sdk.name", "telemetry.sdk.language", "telemetry.sdk.version",
	"telemetry.distro.name", "telemetry.distro.version", "host.name", "host.arch", "host.id", "os.type", "os.version",
	"os.description", "container.id", "process.pid", "process.executable.name", "process.executable.path",
	"process.command", "process.command_args", "process.command_line", "process.owner", "process.runtime.name",
	"process.runtime.version", "process.runtime.description", "k8s.pod.name", "k8s.pod.uid", "k8s.namespace.name",
	"k8s.node.name", "k8s.deployment.name", "k8s.container.name", "k8s.cluster.name", "cloud.provider", "cloud.region",
	"cloud.availability_zone", "http.request.method", "http.response.status_code", "http.route",
	"http.request.body.size", "http.response.body.size", "http.request.header.", "http.response.header.", "url.full",
	"url.path", "url.query", "url.scheme", "user_agent.original", "server.address", "server.port", "client.address",
	"client.port", "network.peer.address", "network.peer.port", "network.local.address", "network.local.port",
	"network.protocol.name", "network.protocol.version", "network.transport", "network.type", "error.type",
	"exception.type", "exception.message", "exception.stacktrace", "rpc.system", "rpc.system.name", "rpc.service",
	"rpc.method", "rpc.grpc.status_code", "rpc.response.status_code", "db.system", "db.system.name", "db.name",
	"db.namespace", "db.statement", "db.query.text", "db.query.summary", "db.operation", "db.operation.name",
	"db.collection.name", "db.user", "messaging.system", "messaging.destination.name", "messaging.operation",
	"messaging.operation.name", "messaging.operation.type", "messaging.message.id", "messaging.consumer.group.name",
	"messaging.destination.partition.id", "messaging.kafka.", "thread.id", "thread.name", "code.function.name",
	"code.file.path", "code.line.number", "peer.service", "http.method", "http.url", "http.target", "http.host",
	"http.scheme", "http.status_code", "http.flavor", "http.user_agent", "net.peer.name", "net.peer.port",
	"net.peer.ip", "net.host.name", "net.host.port", "net.transport", "http.", "db.", "rpc.", "messaging.", "net.",
	"k8s.", "cloud.", "process.", "code.", "retrace.", "go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp",
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc",
	"@opentelemetry/instrumentation-http", "io.opentelemetry.", "opentelemetry.instrumentation.",
}

// findDictionaryIndex returns zero for a key that the dictionary lacks. A slotTable calls it once for each key.
func findDictionaryIndex(key []byte) byte {
	return byte(max(slices.IndexFunc(dictionary[:], func(entry string) bool { return entry == string(key) }), 0))
}

// keyHasSuffix marks a dictionary index that the rest of the key follows.
const keyHasSuffix = 0x80

func appendKey(dst, key []byte) []byte {
	if index := findDictionaryIndex(key); index != 0 || len(key) == 0 {
		return append(dst, index)
	}
	index := findDictionaryIndex(key[:bytes.LastIndexByte(key, '.')+1])
	return codec.AppendBytes(append(dst, index|keyHasSuffix), key[len(dictionary[index]):])
}

func appendDecodedKey(dst []byte, reader *codec.Reader) []byte {
	index := reader.ReadUint8()
	if dst = append(dst, dictionary[index&^keyHasSuffix]...); index&keyHasSuffix != 0 {
		dst = append(dst, reader.ReadBytes()...)
	}
	return dst
}
