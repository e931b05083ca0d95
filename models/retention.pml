/*
 * Retention of backups: two prunes beside a restore. See internal/process/backup/deletion.go.
 *
 * Backups are numbered by time. The restore reads one of them, and may discard the history of all later ones, which the
 * archive shows only once the restored cluster has started. That cluster may then write the last backup.
 * Each request to the location is one step, and a command may stop for good after any of them.
 */

#ifndef BACKUP_COUNT
#define BACKUP_COUNT 4
#endif
/* The backup of the restored cluster. */
#define LAST (BACKUP_COUNT - 1)
#define NONE 255
#define BIT(backup) (1 << (backup))
#define HAS(set, backup) (((set) & BIT(backup)) != 0)

/* Sets of backups. A backup in incremental continues the one before it. */
byte manifests, markers, discarded, incremental;
/* The backup that the restore's record names. */
byte recorded = NONE;
bool isEveryBackupLost;

/* Sets result to backup and its ancestors. */
inline listChain(backup, result) {
  d_step {
    result = 0;
    index = backup;
    do
    :: result = result | BIT(index);
       if
       :: HAS(incremental, index) -> index--
       :: else -> break
       fi
    od;
    index = 0
  }
}

inline checkSafety() {
  d_step {
    isEveryBackupLost = true;
    for (index : 0 .. LAST) {
      /* Each chain begins with a full backup, whose history is a prefix of its descendants'. */
      if
      :: HAS(manifests & ~discarded & ~incremental, index) -> isEveryBackupLost = false
      :: else
      fi
    }
    index = 0;
    assert(!isEveryBackupLost)
  }
}

proctype prune() {
  byte listed, seenRecord, base, chain, plan, index;

  listed = manifests;
  seenRecord = recorded;
  select (base : 1 .. LAST);
  listChain(base, chain);
  /* The verification reads the archive, and then the chain. */
  if
  :: HAS(listed, base) && !HAS(discarded, base)
  :: else -> goto done
  fi;
  if
  :: (chain & ~manifests) == 0
  :: else -> goto done
  fi;
  atomic {
    plan = listed & (BIT(base) - 1) & ~chain;
#ifdef WITH_EARLIER_REPLACEMENT
    if
    :: plan = listed & ~(BIT(base + 1) - 1)
    :: skip
    fi;
#endif
    if
    :: seenRecord != NONE && base != LAST -> listChain(seenRecord, chain); plan = plan & ~chain
    :: else
    fi;
    listed = 0; chain = 0
  }

#ifndef WITHOUT_MARKERS
  for (index : 0 .. LAST) {
    markers = markers | plan & BIT(index)
  }
#endif
#ifndef WITHOUT_SECOND_LISTING
  if
  :: recorded != seenRecord -> goto done
  :: else
  fi;
#endif
  /* Each backup is deleted before its parent. */
  for (base : 0 .. LAST) {
    atomic { manifests = manifests & ~(plan & BIT(LAST - base)); checkSafety() }
  }
done:
  skip
}

proctype restore() {
  byte backup, chain, index;

  select (backup : 0 .. LAST - 1);
  listChain(backup, chain);
  if
  :: (chain & ~manifests) == 0
  :: else -> goto done
  fi;
#ifndef WITHOUT_RECORD
  recorded = backup;
#endif
#ifndef WITHOUT_MARKER_CHECK
  if
  :: HAS(markers, backup) && backup != LAST - 1 -> goto done
  :: else
  fi;
#endif
  /* The restored cluster starts. */
  atomic { discarded = (BIT(LAST) - 1) & ~(BIT(backup + 1) - 1); checkSafety() }
  manifests = manifests | BIT(LAST);
done:
  skip
}

init {
  atomic {
    manifests = BIT(LAST) - 1;
    select (incremental : 0 .. BIT(LAST - 1) - 1);
    incremental = incremental << 1;
    run prune(); run prune(); run restore()
  }
}
