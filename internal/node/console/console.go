// Package console serves a read-only web page about the region.
//
// The page is rendered on the server from the nodes' own reports, so it works
// while the control cell is down. html/template escapes every name, and the only
// script refreshes the page.
package console

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/vokara/cellindex/internal/control/status"
	"github.com/vokara/cellindex/internal/rpc/security"
)

const contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; " +
	"form-action 'self'; img-src data:; frame-ancestors 'none'"

//go:embed console.html console.css console.js
var assets embed.FS

var pageTemplate = template.Must(template.New("console.html").Funcs(template.FuncMap{
	"formatBytes":      humanize.IBytes,
	"formatCalls":      status.FormatCalls,
	"formatCount":      humanize.Comma,
	"formatRate":       func(rate float64) string { return humanize.Comma(int64(rate + 0.5)) },
	"formatPercent":    func(fraction float64) string { return fmt.Sprintf("%.2f%%", 100*fraction) },
	"formatHealth":     status.FormatHealth,
	"formatAge":        humanize.Time,
	"formatConsoleURL": func(address string) string { return "//" + address + "/" },
	"findCalls":        status.FindCalls,
	"join":             strings.Join,
}).ParseFS(assets, "console.html"))

// NewHandler returns the handler of the page and its assets.
func NewHandler(snapshots *status.SnapshotCache) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", snapshots.NewHandler(servePage))
	mux.Handle("GET /console.css", http.FileServerFS(assets))
	mux.Handle("GET /console.js", http.FileServerFS(assets))
	return mux
}

func servePage(response http.ResponseWriter, request *http.Request, snapshot status.Snapshot) {
	var page bytes.Buffer
	hidesKeys := !security.IdentifyConnection(request.TLS).SeesAllKeys()
	if err := pageTemplate.Execute(&page, newView(snapshot, request.URL.Query().Get("lookup"), hidesKeys)); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	response.Header().Set("Cache-Control", "no-store")
	_, _ = page.WriteTo(response) // A viewer that has disconnected needs no error.
}
