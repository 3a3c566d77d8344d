// Package webui serves the embedded web UI: plain ES modules with no build step. The files hold no data, so they
// need no token; the page sends one with its API requests.
package webui

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"net/http"
	"strings"
	"time"
)

//go:embed static
var files embed.FS

//go:embed static/index.html
var pageTemplate string

// loaderScript is inlined in the page, because it retries failed requests for the other files and nothing could retry its own.
//
//go:embed static/main.js
var loaderScript string

var contentSecurityPolicy = buildContentSecurityPolicy()

// The Trusted Types directive makes the browser reject any assignment of a string as markup.
func buildContentSecurityPolicy() string {
	// An HTML parser converts CRLF, which a checkout may have, before it computes the hash.
	hash := sha256.Sum256([]byte(strings.ReplaceAll(loaderScript, "\r\n", "\n")))
	return "default-src 'none'; script-src 'self' 'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'; style-src 'self'; img-src 'self'; " +
		"connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
}

// Register adds the pages and their files to mux.
func Register(mux *http.ServeMux) {
	page := strings.Replace(pageTemplate, ` src="/static/main.js">`, ">"+loaderScript, 1)
	for _, pattern := range []string{"GET /{$}", "GET /traces/{trace_id}", "GET /cluster", "GET /incident"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			setHeaders(writer)
			http.ServeContent(writer, request, "index.html", time.Time{}, strings.NewReader(page))
		})
	}
	mux.HandleFunc("GET /static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		setHeaders(writer)
		http.ServeFileFS(writer, request, files, "static/"+request.PathValue("name"))
	})
}

func setHeaders(writer http.ResponseWriter) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-cache")
}
