// Package console serves a read-only web page about the region.
//
// The page is rendered on the server from the nodes' own reports, so it works
// while the control cell is down. It contains no script, and html/template
// escapes every name.
package console

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vokara/cellindex/internal/control/status"
)

const (
	// pageLifetime bounds the cost of the console, whatever the number of
	// viewers: each snapshot calls every node of the region.
	pageLifetime    = 2 * time.Second
	snapshotTimeout = 10 * time.Second
)

//go:embed console.html console.css
var assets embed.FS

var pageTemplate = template.Must(template.New("console.html").Funcs(template.FuncMap{
	"formatBytes":   humanize.IBytes,
	"formatCount":   humanize.Comma,
	"formatRate":    func(rate float64) string { return humanize.Comma(int64(rate + 0.5)) },
	"formatPercent": func(fraction float64) string { return fmt.Sprintf("%.2f%%", 100*fraction) },
	"formatHealth":  status.FormatHealth,
	"join":          strings.Join,
}).ParseFS(assets, "console.html"))

type console struct {
	takeSnapshot func(context.Context) (Snapshot, error)

	mutex      sync.Mutex
	page       []byte
	renderedAt time.Time
}

// NewHandler returns the handler of the page and its style sheet.
func NewHandler(takeSnapshot func(context.Context) (Snapshot, error)) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", &console{takeSnapshot: takeSnapshot})
	mux.Handle("GET /console.css", http.FileServerFS(assets))
	return mux
}

func (c *console) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Refresh", "5")
	page, err := c.renderPage(request.Context())
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; img-src data:; frame-ancestors 'none'")
	response.Header().Set("Cache-Control", "no-store")
	_, _ = response.Write(page) // A viewer that has disconnected needs no error.
}

func (c *console) renderPage(ctx context.Context) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.renderedAt) < pageLifetime {
		return c.page, nil
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	snapshot, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	if err := pageTemplate.Execute(&page, newView(snapshot)); err != nil {
		return nil, err
	}
	c.page, c.renderedAt = page.Bytes(), time.Now()
	return c.page, nil
}
