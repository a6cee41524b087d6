package lab

import (
	"context"
	"fmt"
	"io"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Metrics is a node's /metrics page, by name.
type Metrics map[string]*dto.MetricFamily

// Metrics reads a running node's metrics.
func (n Node) Metrics(ctx context.Context) (all Metrics, err error) {
	err = n.get(ctx, "/metrics", func(r io.Reader) (err error) {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		all, err = parser.TextToMetricFamilies(r)
		return err
	})
	return all, err
}

// Sum adds up the series of a counter or a gauge. A missing one is an error, and
// not zero, so that a renamed metric cannot pass for a quiet one.
func (all Metrics) Sum(name string) (sum float64, err error) {
	if all[name] == nil {
		return 0, fmt.Errorf("there is no metric %s", name)
	}
	for _, series := range all[name].GetMetric() {
		sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
	}
	return sum, nil
}
