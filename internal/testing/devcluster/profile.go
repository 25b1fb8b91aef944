package devcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

// SaveProfiles records the CPU time and the allocations of node for duration, in whole seconds.
// It writes them to pathPrefix with the suffixes .profile and .allocs.
func (r *Region) SaveProfiles(ctx context.Context, node *Process, duration time.Duration, pathPrefix string) error {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: r.Credentials.ClientConfig()}}
	defer httpClient.CloseIdleConnections()
	var downloads errgroup.Group
	for _, kind := range []string{"profile", "allocs"} {
		url := fmt.Sprintf("%s/debug/pprof/%s?seconds=%d", node.HTTPURL, kind, duration/time.Second)
		downloads.Go(func() error { return downloadFile(ctx, httpClient, url, pathPrefix+"."+kind) })
	}
	return downloads.Wait()
}

func downloadFile(ctx context.Context, httpClient *http.Client, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s: %s", url, response.Status, content)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
