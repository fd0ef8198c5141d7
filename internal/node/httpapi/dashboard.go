package httpapi

import (
	"embed"
	"net/http"
)

//go:embed dashboard
var assets embed.FS

func dashboard() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy",
			"default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'")
		name := r.URL.Path
		if name == "/" {
			name = "/dashboard/index.html"
		}
		http.ServeFileFS(w, r, assets, name)
	})
}
