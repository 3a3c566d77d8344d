package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// VerifyResult describes a backup that Verify has read.
type VerifyResult struct {
	ClusterID  string    `json:"cluster_id"`
	TakenAt    time.Time `json:"taken_at"`
	Files      int       `json:"files"`
	TotalBytes int64     `json:"total_bytes"`
}

// Verify checks every checksum of a backup, with memory for one segment of each of shardConcurrency shards. The error names
// each damaged file, which the next Create replaces.
func Verify(ctx context.Context, directory string, progress *Progress) (VerifyResult, error) {
	listed, err := readFinishedManifest(directory)
	if err != nil {
		return VerifyResult{}, err
	}
	result := VerifyResult{ClusterID: listed.ClusterID, TakenAt: listed.TakenAt, TotalBytes: listed.countBytes()}
	progress.TotalBytes.Store(result.TotalBytes)
	damages := make([]error, len(listed.Shards))
	var shards errgroup.Group
	shards.SetLimit(shardConcurrency)
	for index, files := range listed.Shards {
		result.Files += len(files)
		shards.Go(func() error {
			var fileDamages []error
			for _, checked := range files {
				damage, err := verifyFile(filepath.Join(getShardDirectory(directory, index), checked.getName()), checked.Bytes, func(data []byte, _ []segment.Page) error {
					progress.DoneBytes.Add(int64(len(data)))
					return ctx.Err()
				})
				if err != nil {
					return err
				}
				fileDamages = append(fileDamages, damage)
			}
			damages[index] = errors.Join(fileDamages...)
			return nil
		})
	}
	err = shards.Wait()
	return result, errors.Join(append(damages, err)...)
}

// verifyFile is readFile that also checks the size. It sets the modification time of a damaged file, so that Create reads it again.
func verifyFile(path string, size int64, visit func(data []byte, pages []segment.Page) error) (damage, err error) {
	damage, err = readFile(path, size, func(_ int64, data []byte, pages []segment.Page) error { return visit(data, pages) })
	if status, statErr := os.Stat(path); damage == nil && statErr == nil && status.Size() > size {
		damage = fmt.Errorf("%s has %d bytes, but %s lists %d", path, status.Size(), manifestName, size)
	}
	if damage == nil {
		return nil, err
	}
	if markErr := os.Chtimes(path, time.Time{}, time.Now()); markErr != nil && !errors.Is(markErr, os.ErrNotExist) {
		damage = fmt.Errorf("%w; delete it to make the next backup copy it again: %w", damage, markErr)
	}
	return damage, err
}
