package transport

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/dalmora-pay/retrace/internal/model/version"
)

const (
	streamProtocolPrefix = "retrace-stream/"
	upgradeResponse      = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
	upgradeTimeout       = 15 * time.Second
	maxErrorBodyBytes    = 512
)

// listStreamProtocols returns the protocols that this build speaks, the newest first.
func listStreamProtocols() (protocols []string) {
	for number := version.Newest; number >= version.Oldest; number-- {
		protocols = append(protocols, streamProtocolPrefix+strconv.Itoa(number))
	}
	return protocols
}

// negotiateProtocol returns the newest protocol that this build has in common with the value of an Upgrade header.
func negotiateProtocol(offered string) (string, error) {
	for _, protocol := range listStreamProtocols() {
		if httpguts.HeaderValuesContainsToken([]string{offered}, protocol) {
			return protocol, nil
		}
	}
	return "", fmt.Errorf("header Upgrade is %q, expected one of %q: upgrade the node with the older release", offered, listStreamProtocols())
}

// DialStream connects to a handler that calls AcceptStream. path may have a query. ctx bounds only the setup.
// The result is the connection from Dial, with no buffered data.
func (network *Network) DialStream(ctx context.Context, address, path string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	connection, err := network.dial(ctx, handshakeKey{address: address, isStream: true})
	if err != nil {
		return nil, err
	}
	cancelClose := context.AfterFunc(ctx, func() { connection.Close() })
	err = requestUpgrade(connection, "http://"+address+path)
	if !cancelClose() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("open stream to %s%s: %w", address, path, err)
	}
	return coalesceWrites(connection), nil
}

func requestUpgrade(connection net.Conn, url string) error {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", strings.Join(listStreamProtocols(), ", "))
	if err := request.Write(connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(singleByteReader{connection}), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
		return fmt.Errorf("status %s: %s", response.Status, bytes.TrimSpace(message))
	}
	return nil
}

// singleByteReader keeps a bufio.Reader from consuming the stream data that follows the response header.
type singleByteReader struct{ source io.Reader }

func (reader singleByteReader) Read(buffer []byte) (int, error) {
	return reader.source.Read(buffer[:min(1, len(buffer))])
}

// AcceptStream takes over the connection of a request from DialStream. The caller closes the connection, which
// may outlive the handler and is not closed by the server's Close. After an error the caller writes no response.
func AcceptStream(writer http.ResponseWriter, request *http.Request) (net.Conn, error) {
	protocol, err := negotiateProtocol(request.Header.Get("Upgrade"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUpgradeRequired)
		return nil, err
	}
	// DialStream sends nothing before it has read the response, so the server's read buffer is empty.
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err == nil {
		if _, err = fmt.Fprintf(connection, upgradeResponse, protocol); err == nil {
			return coalesceWrites(connection), nil
		}
		connection.Close()
	}
	return nil, fmt.Errorf("accept stream from %s: %w", request.RemoteAddr, err)
}
