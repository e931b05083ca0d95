// Package console serves the web console's static files. They hold no data:
// the browser calls the HTTP API with the operator's token.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is the prefix under which NewHandler serves.
const Path = "/console/"

// contentSecurityPolicy allows only this node's files, and no conversion of a string to markup or script.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets/*.html assets/*.css assets/*.js assets/*.svg
var embedded embed.FS

// NewHandler returns the handler of Path.
func NewHandler() http.Handler {
	assets, err := fs.Sub(embedded, "assets")
	if err != nil {
		panic(err)
	}
	files := http.StripPrefix(Path[:len(Path)-1], http.FileServerFS(assets))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		files.ServeHTTP(w, r)
	})
}
