package breadcrumb

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"
)

// RemoveFromIncomingMetadata returns ctx without the member in its inbound gRPC metadata.
func RemoveFromIncomingMetadata(ctx context.Context) context.Context {
	if !strings.Contains(strings.Join(metadata.ValueFromIncomingContext(ctx, "tracestate"), ","), memberPrefix) {
		return ctx
	}
	inbound, _ := metadata.FromIncomingContext(ctx)
	RemoveFromHeaders(inbound, "tracestate")
	return metadata.NewIncomingContext(ctx, inbound)
}
