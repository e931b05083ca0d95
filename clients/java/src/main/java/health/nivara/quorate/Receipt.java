package health.nivara.quorate;

import java.util.UUID;

/**
 * The position of a committed command in its partition's log and audit tree. Only {@link QuorateClient#findReceipt} sets
 * isHomeUnverified: the archive has then lost the command's home, so this may be another entity's receipt.
 */
public record Receipt(
    UUID commandId, int partition, String epoch, long logIndex, long leafIndex, long treeSize, String auditRoot, String codeHash,
    boolean isHomeUnverified) {}
