package daemon

import (
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/server"
)

// collectHost emits the metrics of the machine and the process, as opposed to those of the replicas.
func (i *instance) collectHost(emit emitter, host *host, clientServer *server.Server) {
	build := version.GetBuild()
	emit("build_info", "The build, and the newest protocol version that it implements.", 1,
		"version", "newest_protocol_version", build.Version, strconv.Itoa(int(build.ProtocolVersions.Newest)))
	emit("protocol_version", "The cluster's protocol version.", float64(host.GetProtocolVersion()))
	emit("archive_lease_held", "0 while no node can read the archive, so that no effect is sent.", convertBool(i.node.HasArchiveLease()))
	i.collectLocations(emit)
	i.backups.collectMetrics(emit, i.store)
	i.collectZones(emit)

	var statistics unix.Statfs_t
	if unix.Statfs(i.config.DataDirectory, &statistics) == nil {
		emit("disk_free_bytes", "Free space on the data directory's file system.", float64(statistics.Bavail)*float64(statistics.Bsize))
		emit("disk_size_bytes", "Size of the data directory's file system.", float64(statistics.Blocks)*float64(statistics.Bsize))
	}
	if i.certificates != nil {
		emit("certificate_expiry_timestamp_seconds", "When the node's certificate, or an authority that it needs, expires.", float64(i.certificates.GetExpiry().Unix()))
		emit("certificate_reload_failed", "1 if the certificate files are invalid, and earlier ones are in use.", convertBool(i.certificates.HasReloadFailed()))
	}
	for _, expiry := range i.gatewayClient.ListCertificateExpiries() {
		emit("certificate_gateway_expiry_timestamp_seconds", "When a gateway's certificate_file, or the last authority of its authority_file, expires.",
			float64(expiry.Time.Unix()), "gateway", "file", expiry.Gateway, expiry.Field)
	}

	const refusalHelp = "Requests refused because of their token."
	unauthenticatedCount, forbiddenCount := clientServer.GetRefusalCounts()
	emit("token_refusals_total", refusalHelp, float64(unauthenticatedCount), "code", "unauthenticated")
	emit("token_refusals_total", refusalHelp, float64(forbiddenCount), "code", "forbidden")
	emit("tenant_refusals_total", "Requests refused because of their tenant's limits.", float64(clientServer.GetTenantRefusalCount()))
	emit("oidc_fetch_failed", "1 if the last fetch of the OIDC issuer's keys has failed.", convertBool(clientServer.HasIssuerFetchFailed()))
	if paths, err := host.listActionFiles(); err == nil {
		emit("operator_actions_pending", "Operator actions that this node holds until the cluster records them.", float64(len(paths)))
	}
}
