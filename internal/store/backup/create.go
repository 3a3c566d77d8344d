package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

// Source is the part of *client.Client that Create uses.
type Source interface {
	GetBackupListing(ctx context.Context) (client.BackupListing, error)
	GetBackupSegment(ctx context.Context, shard int, packID string, start, end int64) (segment []byte, next int64, err error)
}

// CreateResult describes a finished backup.
type CreateResult struct {
	ClusterID   string    `json:"cluster_id"`
	TakenAt     time.Time `json:"taken_at"`
	TotalBytes  int64     `json:"total_bytes"`
	CopiedBytes int64     `json:"copied_bytes"`
}

// Create makes directory hold exactly the traces that the cluster stores now. It copies only what the directory lacks,
// and removes what has expired or was deleted. Of the existing files it reads only those modified since the last run.
func Create(ctx context.Context, source Source, directory string, progress *Progress) (CreateResult, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return CreateResult{}, err
	}
	lock, err := filesystem.TryLock(directory)
	if err != nil {
		return CreateResult{}, fmt.Errorf("lock %s, which another backup may be writing: %w", directory, err)
	}
	defer lock.Close()
	takenAt := time.Now().UTC().Truncate(time.Second)
	listing, err := source.GetBackupListing(ctx)
	if err != nil {
		return CreateResult{}, err
	}
	previous, err := preparePrevious(directory, &listing)
	if err != nil {
		return CreateResult{}, err
	}
	manifestStatus, err := os.Stat(filepath.Join(directory, manifestName))
	if err != nil {
		return CreateResult{}, err
	}
	next := manifest{FormatVersion: formatVersion, ClusterID: listing.ClusterID, TakenAt: takenAt, Shards: make([][]file, len(listing.Shards))}
	var copiedBytes atomic.Int64
	for _, shard := range listing.Shards {
		for _, pack := range shard.Packs {
			progress.TotalBytes.Add(pack.Size)
		}
	}
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(shardConcurrency)
	for index, shard := range listing.Shards {
		copier := shardCopier{source, index, getShardDirectory(directory, index), progress, &copiedBytes, manifestStatus.ModTime()}
		copies.Go(func() (err error) {
			next.Shards[index], err = copier.copyPacks(copyCtx, shard.Packs, previous.Shards[index])
			return err
		})
	}
	if err = copies.Wait(); err == nil {
		listing, err = source.GetBackupListing(ctx) // A forced recovery may have run during the copy.
	}
	if err == nil {
		err = checkUpdate(directory, &previous, &listing)
	}
	if err == nil && checkUpdate(directory, &next, &listing) != nil { // The files from before the loss do not record it.
		err = errors.New("a forced recovery gave up data during the backup: repeat it")
	}
	if err == nil {
		err = writeManifest(directory, &next)
	}
	for index := 0; index < len(next.Shards) && err == nil; index++ {
		err = removeUnlisted(getShardDirectory(directory, index), next.Shards[index])
	}
	return CreateResult{next.ClusterID, takenAt, next.countBytes(), copiedBytes.Load()}, err
}

func writeManifest(directory string, m *manifest) error {
	checked := *m
	sum, sumErr := m.computeChecksum()
	checked.Checksum = sum
	encoded, err := json.Marshal(checked)
	if err = errors.Join(sumErr, err); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, manifestName), encoded)
}

// preparePrevious returns the manifest in directory, which it creates if necessary.
func preparePrevious(directory string, listing *client.BackupListing) (manifest, error) {
	previous, err := readManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(getShardDirectory(directory, 0)); err == nil {
			return previous, fmt.Errorf("%s has files of a backup but no %s: use a new directory", directory, manifestName)
		}
		previous = manifest{FormatVersion: formatVersion, ClusterID: listing.ClusterID, Shards: make([][]file, len(listing.Shards))}
		err = writeManifest(directory, &previous)
	}
	if err != nil {
		return previous, err
	}
	return previous, checkUpdate(directory, &previous, listing)
}

// checkUpdate fails if the cluster has lost data that previous holds. An update could remove or replace its last copy.
func checkUpdate(directory string, previous *manifest, listing *client.BackupListing) error {
	if previous.ClusterID != listing.ClusterID {
		return fmt.Errorf("%s holds a backup of cluster %s, and this is cluster %s: use a new directory", directory, previous.ClusterID, listing.ClusterID)
	}
	if len(previous.Shards) != len(listing.Shards) {
		return fmt.Errorf("%s holds a backup of %d shards, and the cluster has been split into %d: use a new directory", directory, len(previous.Shards), len(listing.Shards))
	}
	for index, shard := range listing.Shards {
		packs := make(map[string]client.BackupPack)
		for _, pack := range shard.Packs {
			if _, err := catalog.ParsePackID(pack.ID); err != nil {
				return err
			}
			packs[pack.ID] = pack
		}
		for _, listed := range previous.Shards[index] {
			pack := packs[listed.Pack]
			if listed.Position+listed.End > shard.StartPosition && (listed.End > pack.Length || listed.LossVersion != pack.LossVersion) {
				return fmt.Errorf("%s may hold the only copy of spans that shard %d has lost in a forced recovery: "+
					"run `retrace admin restore` with it, and then back up to a new directory", directory, index)
			}
		}
	}
	return nil
}

// removeUnlisted deletes obsolete and temporary files. It leaves files that a backup did not write.
func removeUnlisted(directory string, files []file) error {
	isListed := make(map[string]bool)
	for _, listed := range files {
		isListed[listed.getName()] = true
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if _, isOwn := parseFileName(strings.TrimSuffix(entry.Name(), ".tmp")); isOwn && !isListed[entry.Name()] {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// shardCopier writes the files of one shard.
type shardCopier struct {
	source      Source
	shard       int
	directory   string
	progress    *Progress
	copiedBytes *atomic.Int64
	listedAt    time.Time // The modification time of the previous manifest.
}

// reusableFile is a file that exists.
type reusableFile struct {
	file
	isUnchanged bool // The previous manifest lists it, and is newer.
}

// listReusable returns, by pack, the files of the previous backup that kept their size, and those of interrupted ones.
// The latter have a LossVersion of zero, because their names do not record it.
func (c *shardCopier) listReusable(previous []file) (map[string][]reusableFile, error) {
	if err := durable.CreateDirectory(c.directory); err != nil {
		return nil, err
	}
	listedFiles, filesByPack := make(map[string]file), make(map[string][]reusableFile)
	for _, listed := range previous {
		listedFiles[listed.getName()] = listed
	}
	entries, err := os.ReadDir(c.directory)
	for _, entry := range entries {
		found, isValid := parseFileName(entry.Name())
		status, err := entry.Info()
		if listed, isListed := listedFiles[entry.Name()]; isValid && err == nil && (!isListed || listed.Bytes == status.Size()) {
			found.Bytes, found.LossVersion = status.Size(), listed.LossVersion
			filesByPack[found.Pack] = append(filesByPack[found.Pack], reusableFile{found, isListed && status.ModTime().Before(c.listedAt)})
		}
	}
	return filesByPack, err
}

// isIntact verifies every checksum of a file that is not unchanged.
func (c *shardCopier) isIntact(ctx context.Context, found reusableFile) bool {
	return found.isUnchanged || errors.Join(readFile(filepath.Join(c.directory, found.getName()), found.Bytes, func(int64, []byte, []segment.Page) error { return ctx.Err() })) == nil
}

func (c *shardCopier) copyPacks(ctx context.Context, packs []client.BackupPack, previous []file) (files []file, err error) {
	reusable, err := c.listReusable(previous)
	for index := 0; index < len(packs) && err == nil; index++ {
		pack := packs[index]
		for offset := int64(0); offset < pack.Length && err == nil; {
			next := file{Pack: pack.ID, Version: pack.Version, Position: pack.Position, Start: offset, LossVersion: pack.LossVersion}
			for _, found := range reusable[pack.ID] {
				isCurrent := found.Version == pack.Version && found.LossVersion == pack.LossVersion
				if isCurrent && found.Start == offset && found.End > max(offset, next.End) && found.End <= pack.Length && c.isIntact(ctx, found) {
					next.End, next.Bytes = found.End, found.Bytes
				}
			}
			if next.End == 0 {
				next.End = pack.Length
				err = durable.CreateFile(filepath.Join(c.directory, next.getName()), func(output *os.File) error { return c.copyRange(ctx, &next, output) })
			}
			files, offset = append(files, next), next.End
		}
		// The pack has expired, and so have those before it. Their traces would lack the revisions that it held.
		if c.progress.DoneBytes.Add(pack.Size); client.HasStatus(err, http.StatusGone) {
			files = nil
			packs, err = c.updatePacks(ctx, packs, index)
		}
	}
	return files, err
}

// updatePacks replaces the packs after expiredIndex by the current ones. A trigger may have copied a trace of an expired pack to them.
func (c *shardCopier) updatePacks(ctx context.Context, packs []client.BackupPack, expiredIndex int) ([]client.BackupPack, error) {
	listing, err := c.source.GetBackupListing(ctx)
	if err != nil {
		return nil, err
	}
	if c.shard >= len(listing.Shards) {
		return nil, fmt.Errorf("the cluster lists %d shards, expected more than %d", len(listing.Shards), c.shard)
	}
	for _, pack := range packs[expiredIndex+1:] {
		c.progress.TotalBytes.Add(-pack.Size)
	}
	packs = slices.Clone(packs[:expiredIndex+1])
	for _, pack := range listing.Shards[c.shard].Packs {
		if pack.Position > packs[expiredIndex].Position {
			c.progress.TotalBytes.Add(pack.Size)
			packs = append(packs, pack)
		}
	}
	return packs, nil
}

func (c *shardCopier) copyRange(ctx context.Context, target *file, output io.Writer) error {
	for offset := target.Start; offset < target.End; {
		var data []byte
		var next int64
		err := retryRequest(ctx, func() (err error) {
			if data, next, err = c.source.GetBackupSegment(ctx, c.shard, target.Pack, offset, target.End); err != nil {
				return err
			}
			if next <= offset || segment.FindValidExtents(data, segment.Location{}).CountBytes() != int64(len(data)) {
				return errors.New("the response is corrupt")
			}
			return nil
		})
		if err == nil {
			_, err = output.Write(data)
		}
		if err != nil {
			return fmt.Errorf("copy offset %d of pack %s in shard %d: %w", offset, target.Pack, c.shard, err)
		}
		offset, target.Bytes = next, target.Bytes+int64(len(data))
		c.copiedBytes.Add(int64(len(data)))
	}
	return nil
}
