package spanindex

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// Every replica of a shard has the same log, so a file of one is valid on the others. A replica with a hole copies the files that lie
// within it, which is an eighth of the bytes that it would otherwise read, and needs no decoding.

const (
	// PeerPattern is the route of Index.ServeHTTP among a shard's replicas. An empty name lists the files.
	PeerPattern = "GET " + peerPath + "{name...}"
	peerPath    = "/span-index/"
	// listTimeout bounds the wait for a replica that is down, and listInterval how often that wait recurs.
	listTimeout  = 2 * time.Second
	listInterval = time.Minute
	// copyTimeout allows about 2 MB/s for the largest file.
	copyTimeout = 5 * time.Minute
)

// Peers is the part of peer.Client that reaches the Index of the other replicas.
type Peers interface {
	ListPeers() []peer.Replica
	Fetch(ctx context.Context, replica peer.Replica, path string, buffer []byte) ([]byte, error)
	CopyBody(ctx context.Context, replica peer.Replica, path string, output io.Writer) error
}

// peerFile is a file of another replica.
type peerFile struct {
	Name     string
	Version  uint8
	Coverage coverage
	replica  peer.Replica
}

// ServeHTTP answers the requests of PeerPattern.
func (x *Index) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var list []peerFile
	for _, listed := range *x.files.Load() {
		name := filepath.Base(listed.path)
		if name == request.PathValue("name") {
			http.ServeFile(writer, request, listed.path)
			return
		}
		list = append(list, peerFile{Name: name, Version: listed.Version, Coverage: listed.Coverage})
	}
	if request.PathValue("name") != "" {
		http.NotFound(writer, request)
		return
	}
	encoded, _ := json.Marshal(list) // Every field has a JSON form.
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, _ = writer.Write(encoded) // Fails only if the peer is gone.
}

// listPeerFiles returns the files of the replicas that answer, the newest first.
func (x *Index) listPeerFiles(ctx context.Context) (files []peerFile) {
	for _, replica := range x.options.Peers.ListPeers() {
		ctx, cancel := context.WithTimeout(ctx, listTimeout)
		encoded, err := x.options.Peers.Fetch(ctx, replica, peerPath, nil)
		cancel()
		var list []peerFile
		if err != nil || json.Unmarshal(encoded, &list) != nil {
			continue
		}
		for _, listed := range slices.Backward(list) {
			listed.replica = replica
			files = append(files, listed)
		}
	}
	return files
}

// fitsHole reports whether a file with this coverage can be added: it overlaps no other, and has the same erasures as state.
func (c *coverage) fitsHole(state *catalog.Catalog, holes []catalog.Extent) bool {
	return catalog.ExtentSet(holes).Contains(catalog.Extent{Start: c.Start, End: c.End}) && c.describes(state) && c.hasErasuresOf(state)
}

// copyOnce copies one file into a hole, if another replica has one. It takes the files of one replica as long as those fit, because
// their ranges adjoin.
func (x *Index) copyOnce(ctx context.Context, state *catalog.Catalog, holes []catalog.Extent) (hasCopied bool, err error) {
	m := &x.maintenance
	if time.Since(m.peersListedAt) > listInterval {
		m.peerFiles = x.listPeerFiles(ctx)
		m.peersListedAt = time.Now()
	}
	for len(m.peerFiles) > 0 && ctx.Err() == nil {
		remote := m.peerFiles[0]
		m.peerFiles = m.peerFiles[1:]
		// The damage of a copy may be that of its source, which finds it only when it reads that part.
		if remote.Version != formatVersion || m.wasDamaged[remote.Coverage] || !remote.Coverage.fitsHole(state, holes) {
			continue
		}
		copied, err := x.copyFile(ctx, remote)
		if err == nil {
			return true, x.replaceFiles(nil, copied, nil)
		}
		x.options.Logger.Info("a span index file could not be copied", "replica", remote.replica.Name, "error", err)
		m.peerFiles = slices.DeleteFunc(m.peerFiles, func(listed peerFile) bool { return listed.replica == remote.replica })
	}
	return false, ctx.Err()
}

func (x *Index) copyFile(ctx context.Context, remote peerFile) (*file, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	written, err := x.writeFile(func(output io.Writer) (*file, error) {
		return new(file), x.options.Peers.CopyBody(ctx, remote.replica, peerPath+remote.Name, output)
	})
	if err != nil {
		return nil, err
	}
	copied, err := loadFile(written.path)
	if err == nil && copied.Coverage != remote.Coverage {
		err = fmt.Errorf("file %s covers %+v, expected %+v", remote.Name, copied.Coverage, remote.Coverage)
	}
	if err != nil {
		return nil, errors.Join(err, written.remove())
	}
	return copied, nil
}
