package s3

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/spf13/pflag"
	"golang.org/x/sync/semaphore"
)

// Config locates a bucket. It must be equal on all coordinators, apart from the credentials.
type Config struct {
	Endpoint        string
	Region          string
	Bucket          string
	Prefix          string
	AccessKeyID     string
	SecretAccessKey string
	UseIAMRole      bool
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Endpoint, "s3-endpoint", "", "URL of the S3-compatible service for --store=s3, such as https://s3.eu-west-1.amazonaws.com")
	flags.StringVar(&config.Region, "s3-region", "", "region of --s3-bucket (default: ask the service)")
	flags.StringVar(&config.Bucket, "s3-bucket", "", "existing bucket for --store=s3")
	flags.StringVar(&config.Prefix, "s3-prefix", "retrace", "prefix of all object keys")
	flags.StringVar(&config.AccessKeyID, "s3-access-key-id", "", "access key ID for --s3-endpoint")
	flags.StringVar(&config.SecretAccessKey, "s3-secret-access-key", "", "secret of --s3-access-key-id; prefer the variable RETRACE_S3_SECRET_ACCESS_KEY")
	flags.BoolVar(&config.UseIAMRole, "s3-iam-role", false, "use the IAM role of the pod, task or instance instead of an access key")
}

// Bucket is a client that all shards of a node share.
type Bucket struct {
	client minio.Core
	name   string
	prefix string
	// isVersioned is set once the service has given an object a version ID.
	isVersioned atomic.Bool
	// memory is nil, or has memoryBytes for the packs and objects that the shards read whole.
	memory      *semaphore.Weighted
	memoryBytes int64
}

// LimitMemory bounds the memory of all merges, erasures and searches for losses. One that needs more than limitBytes runs alone. It must
// precede them.
func (bucket *Bucket) LimitMemory(limitBytes int64) {
	if limitBytes > 0 {
		bucket.memory, bucket.memoryBytes = semaphore.NewWeighted(limitBytes), limitBytes
	}
}

func (bucket *Bucket) reserveMemory(ctx context.Context, byteCount int64) (release func(), err error) {
	if bucket.memory == nil {
		return func() {}, nil
	}
	byteCount = min(byteCount, bucket.memoryBytes)
	return func() { bucket.memory.Release(byteCount) }, bucket.memory.Acquire(ctx, byteCount)
}

// NewBucket validates config. It sends no request, so a node starts during an outage.
func NewBucket(config Config) (*Bucket, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("--s3-endpoint=%q is not an http or https URL", config.Endpoint)
	}
	if config.Bucket == "" {
		return nil, errors.New("--store=s3 requires --s3-bucket")
	}
	// The store retries every operation itself, so the client's own retries only need to cover single failures.
	options := &minio.Options{Secure: endpoint.Scheme == "https", Region: config.Region, MaxRetries: 2}
	switch {
	case config.UseIAMRole:
		options.Creds = credentials.NewIAM("")
	case config.AccessKeyID != "" && config.SecretAccessKey != "":
		options.Creds = credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, "")
	default:
		return nil, errors.New("--store=s3 requires --s3-access-key-id and --s3-secret-access-key, or --s3-iam-role")
	}
	client, err := minio.NewCore(endpoint.Host, options)
	if err != nil {
		return nil, fmt.Errorf("create client for --s3-endpoint=%q: %w", config.Endpoint, err)
	}
	return &Bucket{client: *client, name: config.Bucket, prefix: config.Prefix}, nil
}
