// Package manifestpb is the generated code of manifest.proto.
package manifestpb

//go:generate protoc --proto_path=../../../.. --go_out=../../../.. --go_opt=paths=source_relative internal/revision/manifest/manifestpb/manifest.proto
