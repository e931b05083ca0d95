# A rekey moved backups to a key that their key file lacked

**Found by:** A model tester, from reading the code.

**Symptom.** A restore writes one key file as both `archive-keys` and `backup-keys`. With both kinds in one location, a rotation of the first rewrote the backups too, and `backup-keys` no longer read them.

**Cause.** The command took a key that decrypts both kinds for one shared file. The objects cannot show that.

**Fix.** In such a location, both files must begin with the same key before anything is rewritten.

**Cost.** Without a config that has a `backup` section, such a rekey needs `--backup-keys`.

**Test.** `TestRekeyMovesNoBackupToAKeyThatItsKeyFileLacks` (e2e).
