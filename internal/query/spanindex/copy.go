package spanindex

import (
	"cmp"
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
	// peerPath has formatVersion, so a replica with another one has no files for this one and builds its own.
	peerPath = "/span-index-2/"
	// listTimeout bounds the wait for a replica that is down, and listInterval how often that wait recurs.
	listTimeout  = 2 * time.Second
	listInterval = time.Minute
)

// Peers is the part of peer.Client that reaches the Index of the other replicas.
type Peers interface {
	ListPeers() []peer.Replica
	Fetch(ctx context.Context, replica peer.Replica, path string, buffer []byte) ([]byte, error)
	CopyBody(ctx context.Context, replica peer.Replica, path string, output io.Writer) error
}

// peerState is the response to a request without a name.
type peerState struct {
	CanBuild           bool
	TailStart, TailEnd int64
	Generation         uint64
	// Files is in ascending order. It is absent if the request has Generation as its parameter "known".
	Files []peerFile
}

// forgetFiles makes the next request list them again.
func (s *peerState) forgetFiles() {
	s.Files = nil
	s.Generation = 0
}

// peerFile is a file of another replica.
type peerFile struct {
	Name            string
	Coverage        coverage
	Size, CoreBytes int64
	replica         peer.Replica
}

// ServeHTTP answers the requests of PeerPattern. The parameter "length" selects a prefix of a file.
func (x *Index) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if name := request.PathValue("name"); name != "" {
		x.serveFile(writer, request, name)
		return
	}
	state := peerState{CanBuild: x.canBuild.Load(), TailStart: x.tailStart.Load(), TailEnd: x.tailEnd.Load(), Generation: x.generation.Load()}
	if request.FormValue("known") != strconv.FormatUint(state.Generation, 10) {
		for _, listed := range *x.files.Load() { // They are at least as new as the generation.
			state.Files = append(state.Files, peerFile{Name: filepath.Base(listed.path), Coverage: listed.Coverage, Size: listed.size, CoreBytes: listed.getCoreBytes()})
		}
	}
	encoded, _ := json.Marshal(state) // Every field has a JSON form.
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, _ = writer.Write(encoded) // Fails only if the peer is gone.
}

func (x *Index) serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	files := *x.files.Load()
	index := slices.IndexFunc(files, func(listed *file) bool { return filepath.Base(listed.path) == name })
	length, err := strconv.ParseInt(request.FormValue("length"), 10, 64)
	if index < 0 || err != nil {
		http.NotFound(writer, request)
		return
	}
	err = files[index].read(func(reader *fileReader) error {
		http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(reader.source, 0, length))
		return nil
	})
	if err != nil {
		x.maintenance.hasDamage.Store(true)
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
}

// fetchPeerState takes the files from previous, which may be nil, if they have not changed.
func (x *Index) fetchPeerState(ctx context.Context, replica peer.Replica, previous *peerState) (*peerState, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	previous = cmp.Or(previous, new(peerState))
	encoded, err := x.options.Peers.Fetch(ctx, replica, fmt.Sprint(peerPath, "?known=", previous.Generation), nil)
	if err != nil {
		return nil, err
	}
	state := new(peerState)
	if err := json.Unmarshal(encoded, state); err != nil {
		return nil, err
	}
	for index := range state.Files {
		state.Files[index].replica = replica
	}
	if state.Generation == previous.Generation {
		state.Files = previous.Files
	}
	return state, nil
}

// listPeerFiles returns the files of the replicas that answer, the newest first.
func (x *Index) listPeerFiles(ctx context.Context) (files []peerFile) {
	for _, replica := range x.options.Peers.ListPeers() {
		if state, err := x.fetchPeerState(ctx, replica, nil); err == nil {
			slices.Reverse(state.Files)
			files = append(files, state.Files...)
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
		if m.wasDamaged[remote.Coverage] || !remote.Coverage.fitsHole(state, holes) {
			continue
		}
		copied, err := x.copyFile(ctx, remote, remote.Size)
		if err == nil {
			return true, x.replaceFiles(nil, copied, nil)
		}
		x.options.Logger.Info("a span index file could not be copied", "replica", remote.replica.Name, "error", err)
		m.peerFiles = slices.DeleteFunc(m.peerFiles, func(listed peerFile) bool { return listed.replica == remote.replica })
	}
	return false, ctx.Err()
}

// copyFile takes the Size of remote or its CoreBytes.
func (x *Index) copyFile(ctx context.Context, remote peerFile, length int64) (*file, error) {
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(length))
	defer cancel()
	return x.writeCopy(remote.Coverage, func(output io.Writer) error {
		return x.options.Peers.CopyBody(ctx, remote.replica, fmt.Sprint(peerPath, remote.Name, "?length=", length), output)
	})
}

// writeCopy writes the bytes of an existing file to a new one.
func (x *Index) writeCopy(expected coverage, copyBytes func(io.Writer) error) (*file, error) {
	written, err := x.writeFile(func(output io.Writer) (*file, error) { return new(file), copyBytes(output) })
	if err != nil {
		return nil, err
	}
	copied, err := loadFile(written.path)
	if err == nil && copied.Coverage != expected {
		err = fmt.Errorf("the copy covers %+v, expected %+v", copied.Coverage, expected)
	}
	if err != nil {
		return nil, errors.Join(err, written.remove())
	}
	return copied, nil
}
