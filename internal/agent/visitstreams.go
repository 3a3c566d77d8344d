package agent

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/visitstream"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
)

const (
	maxStreamRequestBytes = 1024
	streamAcceptance      = "HTTP/1.1 200 OK\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n"
)

// streamRequest is the body of POST /api/v1/visits. Address and Port are the local ones of the process's socket.
type streamRequest struct {
	Process string     `json:"process"`
	Address netip.Addr `json:"address"`
	Port    uint16     `json:"port"`
}

// isDirect reports whether the connection from remoteAddress ends in the process. A proxy would buffer the stream, answer its
// probes, and end it for reasons of its own.
func (body streamRequest) isDirect(remoteAddress string) bool {
	remote, err := netip.ParseAddrPort(remoteAddress)
	return err == nil && remote.Port() == body.Port && remote.Addr().Unmap().WithZone("") == body.Address.Unmap().WithZone("")
}

// handleVisitStream implements POST /api/v1/visits, which turns its connection into the visit stream of a plug-in process.
func (a *Agent) handleVisitStream(writer http.ResponseWriter, request *http.Request) {
	var body streamRequest
	if !httpapi.ReadJSON(writer, request, maxStreamRequestBytes, &body) {
		return
	}
	processID, err := strconv.ParseUint(body.Process, 16, 64)
	if err != nil {
		httpapi.WriteError(writer, http.StatusBadRequest, httpapi.CodeInvalid, fmt.Sprintf("process is %q, expected 16 hexadecimal digits", body.Process))
		return
	}
	if !body.isDirect(request.RemoteAddr) {
		httpapi.WriteError(writer, http.StatusConflict, httpapi.CodeConflict,
			fmt.Sprintf("a proxy or NAT has changed the address %s to %s", netip.AddrPortFrom(body.Address, body.Port), request.RemoteAddr))
		return
	}
	if err := a.addVisitStream(request, processID); err != nil {
		httpapi.WriteError(writer, http.StatusServiceUnavailable, httpapi.CodeUnavailable, "add the visit stream: "+err.Error())
		return
	}
	// The server must not read the connection again. After an error the stream gets no first line, and so covers nothing.
	if conn, _, err := http.NewResponseController(writer).Hijack(); err == nil {
		_, _ = io.WriteString(conn, streamAcceptance)
		_ = conn.Close()
	}
}

func (a *Agent) addVisitStream(request *http.Request, processID uint64) error {
	descriptor, err := connlimit.DuplicateSocket(request.Context())
	if err != nil {
		return err
	}
	if err := visitstream.ConfigureSocket(descriptor); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	p, isAdded := &a.pipeline, false
	a.runAsOwner(func() { p.runLocked(func() { isAdded = p.visitStreams.AddStream(processID, descriptor) }) })
	if !isAdded {
		return errors.Join(fmt.Errorf("the agent is stopping, or has %d streams", visitstream.MaxStreamCount), unix.Close(descriptor))
	}
	return nil
}

// readVisitStreamsLocked advances the watermark of each process as far as its stream covers it. The traces of its later visits
// then wait for those visits, and no other trace does.
func (p *pipeline) readVisitStreamsLocked(now time.Time) {
	if hasUnreachable := p.visitStreams.ReadStreams(now, p); hasUnreachable {
		p.RecordLoss(watermarkTimeout, true)
	}
	if p.visitStreams.GetStreamCount() == 0 {
		return
	}
	p.RecordPluginProcess() // The export wait covers an unread start. A process sends no watermark after its final export.
	for id, process := range p.watermarks {
		until, hasExited := p.visitStreams.GetCoverage(id)
		switch {
		case !until.After(process.completeUntil):
		case hasExited:
			delete(p.watermarks, id)
		default:
			process.completeUntil = until
			if until.After(process.silentSince) {
				process.silentSince = until
			}
			p.watermarks[id] = process
		}
	}
}
