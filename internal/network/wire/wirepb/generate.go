// Package wirepb is the generated code of wire.proto.
package wirepb

//go:generate protoc --proto_path=../../../.. --go_out=../../../.. --go_opt=paths=source_relative internal/network/wire/wirepb/wire.proto
