package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

// gatewayNameFlags select gateways on all partitions.
type gatewayNameFlags struct {
	Gateway string `placeholder:"NAME" help:"Only this gateway. By default, pause, list, lost and resolve cover all; other commands need it if there are several."`
	clientFlags
}

// listGateways returns the named gateway, or else the configured ones, sorted.
func (f *gatewayNameFlags) listGateways(ctx context.Context, clusterClient *client.Client, status *client.Status) ([]string, error) {
	if f.Gateway != "" {
		return []string{f.Gateway}, nil
	}
	gateways := slices.Clone(status.Gateways)
	if len(gateways) == 0 && hasPlaceholderOutbox(status) {
		return []string{config.PlaceholderGateway}, nil
	}
	if len(gateways) == 0 {
		// A node that has yet to be upgraded does not list its config.
		modules, err := clusterClient.ListModules(ctx)
		if err != nil {
			return nil, err
		}
		for _, module := range modules {
			for _, deployed := range module.Versions {
				gateways = append(gateways, deployed.Gateways...)
			}
		}
	}
	if slices.Sort(gateways); len(gateways) == 0 {
		return nil, errors.New("the cluster lists no gateway; name one with --gateway")
	}
	return slices.Compact(gateways), nil
}

// hasPlaceholderOutbox reports whether a cluster without a gateway has, or has had, a hold.
func hasPlaceholderOutbox(status *client.Status) bool {
	return slices.ContainsFunc(status.Partitions, func(partition client.PartitionStatus) bool {
		return slices.ContainsFunc(partition.Outboxes, func(outbox client.Outbox) bool { return outbox.Gateway == config.PlaceholderGateway })
	})
}

// addUnconfiguredGateways adds those that another node may call, although the config of the one that answered lacks them.
func (s *outboxSelection) addUnconfiguredGateways() {
	if s.isGatewayNamed {
		return
	}
	s.gateways = append(s.gateways, s.moduleGateways...)
	for _, partition := range s.partitions {
		s.gateways = s.listOutboxGateways(partition)
	}
	slices.Sort(s.gateways)
	s.gateways = slices.Compact(s.gateways)
}

// useGateways calls action with the result of listGateways.
func (f *gatewayNameFlags) useGateways(ctx context.Context, action func(*client.Client, []string) error) error {
	return f.useClient(func(clusterClient *client.Client) error {
		status, err := clusterClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		gateways, err := f.listGateways(ctx, clusterClient, status)
		if err != nil {
			return err
		}
		return action(clusterClient, gateways)
	})
}

// useOneGateway calls action once f.Gateway is set, by its flag or to the cluster's only gateway.
func (f *gatewayNameFlags) useOneGateway(ctx context.Context, action func(*client.Client) error) error {
	return f.useGateways(ctx, func(clusterClient *client.Client, gateways []string) error {
		if err := checkOneGateway(gateways); err != nil {
			return err
		}
		f.Gateway = gateways[0]
		return action(clusterClient)
	})
}

func checkOneGateway(gateways []string) error {
	if len(gateways) > 1 {
		return newUsageError("--gateway is missing, expected one of %s", strings.Join(gateways, ", "))
	}
	return nil
}
