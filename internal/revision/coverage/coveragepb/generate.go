// Package coveragepb is the generated code of coverage.proto.
package coveragepb

//go:generate protoc --proto_path=../../../.. --go_out=../../../.. --go_opt=paths=source_relative internal/revision/coverage/coveragepb/coverage.proto
