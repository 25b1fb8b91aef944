package scenario

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/vokara/cellindex/internal/base/concurrent"
)

const forwardedCallsMetric = "cellindex_node_forwarded_calls_total"

// isForwarding reports whether this host's node is a proxy.
func (e *executor) isForwarding(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	client := newHTTPClient(e.credentials)
	defer client.CloseIdleConnections()
	before, firstErr := e.countForwardedCalls(ctx, client)
	concurrent.Sleep(ctx, selectionLead/2)
	after, secondErr := e.countForwardedCalls(ctx, client)
	return after > before, cmp.Or(firstErr, secondErr)
}

func (e *executor) countForwardedCalls(ctx context.Context, client *http.Client) (count float64, _ error) {
	url := "https://" + e.self.formatAddress(e.Port+httpPortOffset) + "/metrics"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, fmt.Errorf("parse %s, whose status is %s: %w", url, response.Status, err)
	}
	for _, metric := range families[forwardedCallsMetric].GetMetric() {
		count += metric.GetCounter().GetValue()
	}
	return count, nil
}
