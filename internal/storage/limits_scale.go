package storage

// ScaleCaches returns l with factor times its budgets for the read cache and the key filters.
func (l Limits) ScaleCaches(factor int) Limits {
	unscaled := l.applyDefaults()
	l.ReadCacheBytes, l.FilterBytes = factor*unscaled.ReadCacheBytes, factor*unscaled.FilterBytes
	return l
}
