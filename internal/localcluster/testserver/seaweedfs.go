package testserver

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The settings of the server that StartS3 runs.
const (
	S3Bucket          = "traces"
	S3Region          = "us-east-1"
	S3AccessKeyID     = "test-key"
	S3SecretAccessKey = "test-secret"
)

// hasSocket reports whether a server in another network namespace may use the gRPC port. The two would share their sockets in /tmp.
func hasSocket(port string) bool {
	paths, _ := filepath.Glob("/tmp/seaweedfs-*-grpc-" + port + ".sock") // Fails only for a malformed pattern.
	return len(paths) > 0
}

// StartS3 runs SeaweedFS, and returns a client once the empty bucket S3Bucket accepts writes.
func StartS3(t testing.TB) *minio.Client {
	t.Helper()
	arguments := []string{"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-volume.minFreeSpace=0", "-s3", "-s3.config=config",
		"-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"}
	components := []string{"s3", "master", "volume", "filer"}
	ports := reservePorts(t, 2*len(components))
	for hasSocket(ports[3]) {
		ports = reservePorts(t, len(ports))
	}
	for index, component := range components {
		arguments = append(arguments, "-"+component+".port="+ports[2*index], "-"+component+".port.grpc="+ports[2*index+1])
		// The server leaves this socket behind, and no flag moves it.
		t.Cleanup(func() { os.Remove("/tmp/seaweedfs-" + component + "-grpc-" + ports[2*index+1] + ".sock") })
	}
	config := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, S3AccessKeyID, S3SecretAccessKey)
	startProcess(t, "weed", config, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1", arguments...)

	client, err := minio.New("127.0.0.1:"+ports[0], &minio.Options{
		Creds: credentials.NewStaticV4(S3AccessKeyID, S3SecretAccessKey, ""), Region: S3Region, MaxRetries: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	testutil.WaitForSuccess(t, func() error { return client.MakeBucket(t.Context(), S3Bucket, minio.MakeBucketOptions{}) })
	testutil.WaitForSuccess(t, func() error {
		// The server takes one write at once, and no further one until it has run for 15 s.
		for range 2 {
			if _, err := client.PutObject(t.Context(), S3Bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		return client.RemoveObject(t.Context(), S3Bucket, "probe", minio.RemoveObjectOptions{})
	})
	return client
}
