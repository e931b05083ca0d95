// Package handlermetrics counts and times requests and sends by module and handler.
//
// A label never comes from a request unchecked: names that no deployed version has, and those beyond
// MaxHandlerCount, share the label OtherName. A look-up takes no lock and allocates nothing.
package handlermetrics

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

const (
	// MaxHandlerCount bounds the handlers with series of their own in one Family.
	MaxHandlerCount = 512
	// OtherName is no valid name of a module or handler.
	OtherName = "_other"
)

// Options describe a Family.
type Options struct {
	Counts    prometheus.CounterOpts
	Durations prometheus.HistogramOpts
	// HasHandler reports whether the names are deployed. If it is nil, all are.
	HasHandler func(module, handler string) bool
}

// Family is a counter and a histogram with a Series for each handler. It is a prometheus.Collector, and safe for concurrent use.
type Family struct {
	counts     *prometheus.CounterVec
	durations  *prometheus.HistogramVec
	hasHandler func(module, handler string) bool
	other      *Series

	// mutex serializes the replacements of series, whose map is immutable.
	mutex  sync.Mutex
	series atomic.Pointer[map[handlerName]*Series]
}

type handlerName struct{ module, handler string }

// Series holds the metrics of one handler.
type Series struct {
	Module, Handler string

	counts                 *prometheus.CounterVec
	okCount, rejectedCount prometheus.Counter
	durations              prometheus.Observer
}

// NewFamily returns a Family that has only the series of OtherName.
func NewFamily(options Options) *Family {
	f := &Family{
		counts:     prometheus.NewCounterVec(options.Counts, []string{"module", "handler", "outcome"}),
		durations:  prometheus.NewHistogramVec(options.Durations, []string{"module", "handler"}),
		hasHandler: options.HasHandler,
	}
	f.other = f.newSeries(OtherName, OtherName)
	f.series.Store(&map[handlerName]*Series{})
	return f
}

func (f *Family) newSeries(module, handler string) *Series {
	return &Series{
		Module: module, Handler: handler, counts: f.counts, durations: f.durations.WithLabelValues(module, handler),
		okCount:       f.counts.WithLabelValues(module, handler, protocol.FormatOutcome(wire.Code_CODE_OK, false)),
		rejectedCount: f.counts.WithLabelValues(module, handler, protocol.FormatOutcome(wire.Code_CODE_OK, true)),
	}
}

// GetSeries retains neither argument.
func (f *Family) GetSeries(module, handler string) *Series {
	known := *f.series.Load()
	if found := known[handlerName{module, handler}]; found != nil {
		return found
	}
	if len(known) >= MaxHandlerCount || f.hasHandler != nil && !f.hasHandler(module, handler) {
		return f.other
	}
	return f.addSeries(handlerName{strings.Clone(module), strings.Clone(handler)})
}

func (f *Family) addSeries(name handlerName) *Series {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	extended := maps.Clone(*f.series.Load())
	if extended[name] == nil {
		if len(extended) >= MaxHandlerCount {
			return f.other
		}
		extended[name] = f.newSeries(name.module, name.handler)
		f.series.Store(&extended)
	}
	return extended[name]
}

// RecordOutcome counts one answer. It records duration only if the handler has run, since a refusal is fast.
func (s *Series) RecordOutcome(code wire.Code, isRejected bool, duration time.Duration) {
	switch {
	case code != wire.Code_CODE_OK:
		s.counts.WithLabelValues(s.Module, s.Handler, protocol.FormatOutcome(code, false)).Inc()
		return
	case isRejected:
		s.rejectedCount.Inc()
	default:
		s.okCount.Inc()
	}
	s.durations.Observe(duration.Seconds())
}

// Describe implements prometheus.Collector.
func (f *Family) Describe(output chan<- *prometheus.Desc) {
	f.counts.Describe(output)
	f.durations.Describe(output)
}

// Collect implements prometheus.Collector.
func (f *Family) Collect(output chan<- prometheus.Metric) {
	f.counts.Collect(output)
	f.durations.Collect(output)
}
