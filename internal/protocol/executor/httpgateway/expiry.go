package httpgateway

import (
	"crypto/x509"
	"encoding/pem"
	"maps"
	"slices"
	"time"
)

// CertificateExpiry is the time from which a file of a gateway lets no call succeed.
type CertificateExpiry struct {
	// Field is the name of the file's field in the config.
	Gateway, Field string
	Time           time.Time
}

// ListCertificateExpiries returns the first expiry in each gateway's chain of certificates, and the last one among its authorities.
func (c *Client) ListCertificateExpiries() (expiries []CertificateExpiry) {
	c.mutex.Lock()
	profiles := maps.Clone(c.profiles)
	c.mutex.Unlock()
	for name, current := range profiles {
		if times := listExpiryTimes(current.files.certificate); len(times) > 0 {
			expiries = append(expiries, CertificateExpiry{name, "certificate_file", slices.MinFunc(times, time.Time.Compare)})
		}
		if times := listExpiryTimes(current.files.authority); len(times) > 0 {
			expiries = append(expiries, CertificateExpiry{name, "authority_file", slices.MaxFunc(times, time.Time.Compare)})
		}
	}
	return expiries
}

// listExpiryTimes skips the blocks that are no certificates, such as a key.
func listExpiryTimes(text string) (times []time.Time) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			times = append(times, certificate.NotAfter)
		}
	}
	return times
}
