package receiver

import (
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// RegisterIdentityService adds the method with which a plug-in verifies that the endpoint of a stock gRPC exporter is an
// agent. docs/formats/counted-visits.md defines it. Its response is a constant, so it needs no token.
func RegisterIdentityService(server *grpc.Server) {
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "retrace.Agent",
		Streams: []grpc.StreamDesc{{StreamName: "Identify", Handler: func(_ any, stream grpc.ServerStream) error {
			return stream.SendMsg(wrapperspb.String("retrace-agent"))
		}}},
	}, nil)
}
