package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/config"
)

// ErrUnknownGateway means that Options.ListURLByGateway has a name that the restored history lacks.
var ErrUnknownGateway = errors.New("the restored cluster does not have this gateway")

// configureGateways returns a copy of the gateways of a cut, with the changes that options ask for.
func configureGateways(gateways []config.Gateway, options *Options) ([]config.Gateway, error) {
	gateways = slices.Clone(gateways)
	for name, listURL := range options.ListURLByGateway {
		index := slices.IndexFunc(gateways, func(gateway config.Gateway) bool { return gateway.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("%w: %.64q", ErrUnknownGateway, name)
		}
		gateways[index].ListURL = listURL
	}
	if configure := options.Cluster.ConfigureGateway; configure != nil {
		for index := range gateways {
			configure(&gateways[index])
		}
	}
	return gateways, nil
}
