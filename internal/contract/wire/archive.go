package wire

// HasBacklog reports whether the archive lacks an entry that changed the partition.
func (s *ArchiveState) HasBacklog() bool { return s.GetRequiredIndex() > s.GetArchivedIndex() }
