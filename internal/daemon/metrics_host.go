package daemon

import "github.com/prometheus/client_golang/prometheus"

func newGauge(name, help string, getValue func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "quorate", Name: name, Help: help}, getValue)
}

// listHostCollectors returns the metrics of the machine and the process, as opposed to those of the replicas.
func (i *instance) listHostCollectors() []prometheus.Collector {
	var collectors []prometheus.Collector
	if i.certificates != nil {
		collectors = append(collectors,
			newGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
				func() float64 { return float64(i.certificates.GetExpiry().Unix()) }),
			newGauge("certificate_reload_failed", "1 if the certificate files are invalid, and earlier ones are in use.",
				func() float64 { return convertBool(i.certificates.HasReloadFailed()) }))
	}
	return collectors
}
