// Package webui serves the embedded web UI: plain ES modules with no build step. The files hold no data, so they
// need no token; the page sends one with its API requests.
package webui

import (
	"embed"
	"net/http"
)

// The Trusted Types directive makes the browser reject any assignment of a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed static
var files embed.FS

// Register adds the pages and their files to mux.
func Register(mux *http.ServeMux) {
	for _, pattern := range []string{"GET /{$}", "GET /traces/{trace_id}", "GET /cluster"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "index.html") })
	}
	mux.HandleFunc("GET /static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, "static/"+name)
}
