package handlermetrics

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func newTestFamily() *Family {
	return NewFamily(Options{
		Counts: prometheus.CounterOpts{Name: "total"}, Durations: prometheus.HistogramOpts{Name: "seconds"},
		HasHandler: func(module, _ string) bool { return module == "claims" },
	})
}

func TestOutcomesAreCountedUnderDeployedNamesOnly(t *testing.T) {
	family := newTestFamily()
	family.GetSeries("claims", "submit").RecordOutcome(wire.Code_CODE_OK, false, time.Second)
	family.GetSeries("claims", "submit").RecordOutcome(wire.Code_CODE_OK, true, time.Second)
	family.GetSeries("claims", "submit").RecordOutcome(wire.Code_CODE_NOT_LEADER, false, time.Second)
	family.GetSeries("r05/M17", "submit").RecordOutcome(wire.Code_CODE_NOT_FOUND, false, time.Second)

	registry, values := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(family)
	gathered, err := registry.Gather()
	require.NoError(t, err)
	for _, metrics := range gathered {
		for _, metric := range metrics.Metric {
			name := metrics.GetName()
			for _, label := range metric.Label {
				name += " " + label.GetValue()
			}
			values[name] = metric.GetCounter().GetValue() + metric.GetHistogram().GetSampleSum()
		}
	}
	require.Equal(t, map[string]float64{
		"total submit claims ok": 1, "total submit claims rejected": 1, "total submit claims unavailable": 1, "seconds submit claims": 2,
		"total _other _other ok": 0, "total _other _other rejected": 0, "total _other _other not_found": 1, "seconds _other _other": 0,
	}, values)
}

func TestHandlersBeyondTheLimitShareASeries(t *testing.T) {
	family := newTestFamily()
	for index := range MaxHandlerCount {
		require.Equal(t, strconv.Itoa(index), family.GetSeries("claims", strconv.Itoa(index)).Handler)
	}
	require.Equal(t, OtherName, family.GetSeries("claims", "next").Handler)
	require.Equal(t, "0", family.GetSeries("claims", "0").Handler)
}

func TestRecordingAnAnswerAllocatesNothing(t *testing.T) {
	family := newTestFamily()
	require.Zero(t, testing.AllocsPerRun(10, func() { family.GetSeries("claims", "submit").RecordOutcome(wire.Code_CODE_OK, false, time.Second) }))
}
