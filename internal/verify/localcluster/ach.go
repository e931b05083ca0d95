package localcluster

// A cluster whose gateway has the stub's webhook secret has that stub in ACH mode, also after a restart or a restore.

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const webhookSecretFileName = "webhook-secret"

// GetWebhookSecretPath returns the file that signs the stub's events. It exists only in ACH mode.
func (c *Cluster) GetWebhookSecretPath() string {
	return c.getPath(gatewayDirectoryName, webhookSecretFileName)
}

func (c *Cluster) hasWebhookSecret() bool {
	_, err := os.Stat(c.GetWebhookSecretPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// createWebhookSecret precedes the nodes' configs.
func (c *Cluster) createWebhookSecret() error {
	if !c.options.UseACH || c.hasWebhookSecret() {
		return nil
	}
	if err := os.MkdirAll(c.getPath(gatewayDirectoryName), 0o700); err != nil {
		return err
	}
	return config.WriteFileAtomically(c.GetWebhookSecretPath(), []byte(gatewaystub.GenerateWebhookSecret()))
}

// addWebhookSecret changes gateways in place.
func (c *Cluster) addWebhookSecret(gateways []config.Gateway) {
	for index := range gateways {
		if gateway := &gateways[index]; gateway.WebhookSecretFile == "" && gateway.LookupURL != "" && c.hasWebhookSecret() {
			gateway.WebhookSecretFile = filepath.Join(gatewayDirectoryName, webhookSecretFileName)
		}
	}
}

// listACHArguments returns the stub's arguments for ACH mode, if it is in that mode.
func (c *Cluster) listACHArguments() ([]string, error) {
	if !c.hasWebhookSecret() {
		return nil, nil
	}
	nodeConfig, err := config.LoadNode(c.Nodes[0].ConfigPath)
	if err != nil {
		return nil, err
	}
	arguments := []string{"--ach", "--webhook-secret-file", c.GetWebhookSecretPath()}
	for _, node := range c.Nodes {
		for _, gateway := range nodeConfig.Cluster.Gateways {
			arguments = append(arguments, "--webhook-url", node.URL+"/v1/gateways/"+url.PathEscape(gateway.Name)+"/events")
		}
	}
	return arguments, nil
}
