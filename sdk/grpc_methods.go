package sdk

import (
	"context"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	otelGRPCScopeName = "go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	maxContextDepth   = 32
)

// grpcMethods recognizes the server spans of unknown methods. grpc-go reports no end of such an RPC, so otelgrpc never ends its
// span. The server is only under an unexported context key, hence the reflection. With any unexpected type, a method counts as known.
type grpcMethods struct {
	serverKey  atomic.Value
	knownNames sync.Map // Of spans whose method is registered.
}

// endSpanOfUnknownMethod ends s with the stream of ctx if no handler will serve the method name, which is "SERVICE/METHOD".
func (m *grpcMethods) endSpanOfUnknownMethod(ctx context.Context, s *span, name string) {
	if _, isKnown := m.knownNames.Load(name); isKnown || !m.isUnknownMethod(ctx, name) || s.getRPCMethod() != name {
		return
	}
	context.AfterFunc(ctx, func() {
		s.SetStatus(codes.Error, "unknown method")
		s.SetAttributes(attribute.String("rpc.response.status_code", "UNIMPLEMENTED"))
		s.End()
	})
}

// getRPCMethod returns "SERVICE/METHOD" from the attributes, which shows whether the span's name has another format.
func (s *span) getRPCMethod() (method string) {
	var service string
	s.updateBuilder(func(b *spanBuilder) {
		for key, value := range otlp.SpanAttributes(b.buffer) {
			switch text, _ := value.GetString(); string(key) {
			case "rpc.service":
				service = string(text)
			case "rpc.method":
				method = string(text)
			}
		}
	})
	if strings.Contains(method, "/") {
		return method
	}
	return service + "/" + method
}

func (m *grpcMethods) isUnknownMethod(ctx context.Context, name string) (isUnknown bool) {
	defer func() { _ = recover() }() // reflect panics for an absent field or method, or one of another type.
	key, separatorIndex := m.findServerKey(ctx), strings.LastIndexByte(name, '/')
	if key == nil || separatorIndex < 0 {
		return false
	}
	server := reflect.ValueOf(ctx.Value(key))
	if !server.Elem().FieldByName("opts").FieldByName("unknownStreamDesc").IsNil() { // It is set by grpc.UnknownServiceHandler.
		return false
	}
	service := server.MethodByName("GetServiceInfo").Call(nil)[0].MapIndex(reflect.ValueOf(name[:separatorIndex]))
	if !service.IsValid() {
		return true
	}
	for _, method := range service.FieldByName("Methods").Seq2() {
		if method.FieldByName("Name").Interface().(string) == name[separatorIndex+1:] {
			m.knownNames.Store(name, true)
			return false
		}
	}
	return true
}

// findServerKey returns the context key of the *grpc.Server, or nil.
func (m *grpcMethods) findServerKey(ctx context.Context) any {
	node := reflect.ValueOf(ctx)
	for depth := 0; depth < maxContextDepth && m.serverKey.Load() == nil && node.Kind() == reflect.Pointer; depth++ {
		if key := node.Elem().FieldByName("key"); key.IsValid() {
			if keyType := key.Elem().Type(); keyType.PkgPath() == "google.golang.org/grpc" && keyType.Name() == "serverKey" {
				m.serverKey.Store(reflect.Zero(keyType).Interface())
			}
		}
		node = node.Elem().FieldByName("Context").Elem()
	}
	return m.serverKey.Load()
}
