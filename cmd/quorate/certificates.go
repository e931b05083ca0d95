package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/provision"
)

type clusterCertificatesCommand struct {
	Directory            string        `arg:"" help:"The directory that 'cluster create' wrote."`
	Node                 []string      `placeholder:"NAME" help:"Nodes to issue for, such as n1; by default every node with a config in the directory."`
	Validity             time.Duration `placeholder:"8760h" help:"Lifetime of the certificates."`
	NewAuthority         bool          `xor:"authority" help:"Issue from a new authority, and keep trusting the earlier ones."`
	RemoveOldAuthorities bool          `xor:"authority" help:"Issue nothing; stop trusting all but the newest authority."`
}

func (c *clusterCertificatesCommand) Run() error {
	directory := filepath.Join(c.Directory, provision.CertificateDirectoryName)
	authorityPath := filepath.Join(directory, certificate.AuthorityFileName)
	if c.RemoveOldAuthorities {
		if err := certificate.RemoveOldAuthorities(directory); err != nil {
			return err
		}
		fmt.Printf("Wrote %s. Copy it to every node and client.\n", authorityPath)
		return nil
	}
	clusterID, peers, err := provision.ListTLSNodes(c.Directory)
	if err != nil {
		return err
	}
	if len(c.Node) > 0 {
		all := peers
		peers = nil
		for _, name := range c.Node {
			index := slices.IndexFunc(all, func(peer config.Peer) bool { return peer.ID.String() == name })
			if index < 0 {
				return newUsageError("--node is %q, expected a node with a config in %s", name, c.Directory)
			}
			peers = append(peers, all[index])
		}
	}
	if c.NewAuthority {
		if err := certificate.AddAuthority(directory, clusterID); err != nil {
			return err
		}
		fmt.Printf("Wrote %s. Copy it to every node and client before any node's certificate.\n", authorityPath)
	}
	if err := provision.IssueCertificates(c.Directory, clusterID, peers, cmp.Or(c.Validity, certificate.DefaultValidity)); err != nil {
		return err
	}
	fmt.Printf("Wrote the certificates of %d nodes to %s. Copy nN.pem to node nN, which reloads it within a second.\n", len(peers), directory)
	return nil
}
